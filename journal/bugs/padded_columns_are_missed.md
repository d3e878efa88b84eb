# `char(n)` columns were read with their padding

Found by a tester (a model), with the script `padded_columns_are_missed`.

**How it showed.** A tenant's rows were skipped, or registered under another id, and then attested.

**Cause.** The adapter read every type through JSON.

**Fix.** It lists the types that it reads, with a cast for each, and refuses the rest.

**Test.** `test_ordinary_types_are_read_as_the_application_spells_them`.

**Cost.** Other types need a generated column.
