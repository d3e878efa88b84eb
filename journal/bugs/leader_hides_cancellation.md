# A coordinator that had to restart could hang instead

**Found by** the simulation, with seed 53.

**How it showed.** A coordinator was cancelled just as it stopped leading the snapshots. It never ended, so erasures waited for ever.

**Cause.** An `asyncio.TaskGroup` raises its tasks' failure in place of a cancellation that comes with it. `together` put the
cancellation back only for `Unavailable`, the leader caught its own `_Ended`, and went on. Twelve bare groups had the same gap.

**Fix.** One `TaskGroup` serves the whole node, and every loop that tries again checks for a cancellation first. See
[stalled work](../stalled-work.md).

**Test.** `tests/snapshots/test_leader_ends.py` and `tests/test_tasks.py`

**Cost.** None that was measured.
