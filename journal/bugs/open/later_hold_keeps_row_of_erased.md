# A hold keeps the unread row of somebody who was erased before it

**Found by** a tester (a model), with the script `later_hold_keeps_unread_row_of_erased`.

**How it shows.** An unread row names Bob and Ann. Bob is erased, and Ann is held before the purger's pass. The row is a fault, and the tenant's erasures wait for the
release, though the manual says that earlier erasures win.

**Cause.** `HeldRow.outlasts_person` in `shard/writes/held_rows.py` never compares his tombstone with the hold.

**To try.** If the record neither lives nor is lost, keep the row only if none of its people has a tombstone from before `Holding.since`. That was built, and the script passed.
It was taken back, since `test_an_outside_row_of_a_held_and_an_erased_person_is_held` requires that this very row is kept. Nothing dates an unread row, so the cure also
deletes one of Ann's that was written after her hold. First decide whether that test or the manual is right.

**Test.** `test_an_unread_row_goes_with_a_person_who_was_erased_before_the_hold`, which is expected to fail.
