# A deleted revision's row stayed once its record lived again

Found by a tester (a model), with the script `deleted_revision_is_shown_again`.

**How it showed.** A record was deleted at revision 2. A row of revision 3 revived it, and the row of revision 1 was
then kept and shown.

**Cause.** A living record did not remember its deletion.

**Fix.** Its stamps keep the highest revision that a deletion has given, and a registration below that gets `unknown`.
Two parts stay open. The key does not change with a deletion, so the gate shows the row until the purger reads it. And a
row at the deletion's own revision is kept, since it may follow a write with no revision.

**Test.** `test_a_row_from_before_a_deletion_goes_though_the_record_lives_again`.

**Cost.** About 15 bytes in a record that was deleted and lives again. `publish` below that deletion returns false.
