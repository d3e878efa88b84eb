# Late redaction drops added person

**Found by.** A tester (a model), with the script `late_redaction_drops_added_person`.

**How it showed.** A late redaction dropped a person who was added with no revision.

**Cause.** Such subjects got no stamp.

**Fix.** They get one.

**Test.** `test_a_late_redaction_keeps_a_person_who_was_added_later_with_no_revision`.

**Cost.** Their names are stored twice until the next text.
