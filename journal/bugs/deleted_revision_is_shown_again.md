# A deleted revision's row was shown once its record lived again

Found by a tester (a model), with the script `deleted_revision_is_shown_again`.

**How it showed.** A record was deleted at revision 2. A row of revision 3 revived it, and the row of revision 1 was
then kept and shown.

**Cause.** A living record did not remember its deletion, and had its old key.

**Fix.** Its stamps keep the last deletion, and a registration that is not above it gets `unknown`. That alone left the
row shown until the purger read it, and for good if revisions were lacking. So the key now
[names the record's life](../lives-of-rows.md).

**Test.** `test_a_row_from_before_a_deletion_goes_though_the_record_lives_again`,
`test_a_deleted_records_row_is_never_shown_again_and_goes_if_revisions_date_it`.

**Cost.** About 15 bytes in a record that was deleted and lives again. `publish` at or below that deletion returns false.
An application that undoes a deletion must publish the rows again.
