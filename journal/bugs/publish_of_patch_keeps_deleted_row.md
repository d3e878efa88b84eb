# `publish` of a patch kept a deleted record's row

Found by a tester (a model), with the script `publish_of_patch_keeps_deleted_row`.

**How it showed.** The record was deleted while a patch with no subjects was published. `publish` raised, and did not
call `delete`.

**Cause.** It asked by a registration, and so left out records with no subjects.

**Fix.** It uses [the registration that only asks](nulled_subject_stops_erasures.md), for all records.

**Test.** `test_a_publisher_of_a_patch_deletes_the_row_of_a_record_that_is_deleted_meanwhile`.

**Cost.** None.
