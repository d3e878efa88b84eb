# A move under writes left sheets in the old bucket

**Found by** a tester (a model), with the script `facts_fuzz`.

**How it showed.** Up to three [sheets](../facts.md) stayed in the bucket that the bundle had left. No erasure reached them.

**Cause.** A primary writes to a bucket before it looks at the gate, so its tries also landed after the move had deleted the sheets.

**Fix.** The move deletes them again after its switch. A writer that finds the gate closed catches up with the log, and deletes
its own sheet if the switch is over. It must not do so earlier: another member may have saved that same sheet, which the move
has yet to copy. Until the gate is open again, it looks first.

**Test.** `test_a_recovery_segment_that_lands_late_does_not_stay_in_the_bucket_that_a_move_has_left`.

**Cost.** One more listing in a move, and an entry of the log for each write that meets the closed gate.

**A PUT whose sender has died or given it up** still stayed. The snapshots' leader now lists each bucket that the bundle has left every
ten seconds for an hour, and deletes the sheets there if the tail is this cluster's and says that it has moved
(`snapshots/move/late_recovery_segments.py`, `tests/simulation/bundle/test_late_recovery_segments.py`). So such a sheet lies there for about ten seconds.
