# A leader that was paused in a move destroyed every snapshot

**Found by** a tester (a model), with the script `paused_leader_deletes_moved_keys`.

**How it showed.** The leader's node was paused as it began to copy the keys. Another finished the move. The first thawed,
and deleted from the new bundle all that the cleared one lacked. The settings were the defaults.

**Cause.** It checked the stage, then listed both places, then deleted. A claim shuts out an earlier leader's writes, but not
its deletions.

**Fix.** The stage is confirmed through the log between a listing and what is done by it, in copying and in clearing. Names
are never used again, so what was surplus while the archive was frozen stays so. A copy also reads the target's tag before
the source, so it cannot put back what was purged meanwhile.

A move back to the old place [needed more](paused_clearing_empties_place_in_force.md).

The same mistake was in `forget_other_markers`, which could delete the marker in force.

**Test.** `test_a_leader_that_thaws_after_its_move_has_ended_deletes_nothing`. Its first form passed without the fix, since
the simulated stores took long enough for the node to learn of the end.

**Cost.** One round through the log for each folder.
