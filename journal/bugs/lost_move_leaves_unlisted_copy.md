# A lost move left a copy that no certificate listed

Found by a tester (a model), with the script `lost_move_leaves_unlisted_copy`.

**How it showed.** The cluster was lost as a move copied the keys, and restored from the old places. The new ones kept a
whole copy, and certificates said only `verified`.

**Cause.** The keys were copied before the bundle had the entry that freezes the archive, so the restore knew of no
move.

**Fix.** The move waits for the bundle before it copies a key or a plain file. The restored cluster then lists the copy
as `abandoned`.

**Tests.** `test_the_copy_of_a_move_that_was_lost_is_listed`.

**Cost.** One write to the bundle for each move.
