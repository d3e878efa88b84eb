# Imported redaction drops unchanged people

**Found by.** A tester (a model), with the script `imported_redaction_drops_unchanged_people`.

**How it showed.** An imported redaction dropped the people whose field it left out.

**Cause.** The check for lacking fields omitted subjects.

**Fix.** The row is bad.

**Test.** `test_a_redaction_drops_no_people_whose_field_it_leaves_out`.

**Cost.** None.
