# A row with no keys spelled the person otherwise

Found by a tester (a model), with the script `unkeyed_near_subject_is_attested`.

**How it showed.** She was erased by an upper-case uuid. The purger then registered her row in lower case, made it
visible, and attested.

**Cause.** The check for near ids knows only registered subjects.

**Fix.** As for [equal ids](store_equal_ids_are_attested.md). Other spellings stay open: the cluster would have to keep
digests of each erased id's near forms, and that was not tried.

**Test.** `test_an_id_that_is_erased_in_a_case_that_the_table_ignores_is_a_fault`.

**Cost.** As for equal ids.
