# After a restore, a sweep deleted the rows of an undone deletion

Found by a tester (a model), with the script `restore_forgets_undeletion`.

**How it showed.** A deletion at 4 was undone by a write with no revision, and rows of 3 and 5 were published. After a
restore, the sweep revived the marker through the row of 5, and then deleted the row of 3.

**Cause.** The restore lost the fact that the deletion was undone, and any write ended the doubt that stood in for it.

**Fix.** In a tenant that has had a loss, a revival notes which deletion it follows. While that is still the last one, a
row with the present life's key and a revision that is not above it puts the lost fact back.

**Test.** `test_a_sweep_that_revives_a_restored_marker_keeps_the_rows_of_a_lost_undeletion`.

**Cost.** About four bytes in each record that has stamps.
