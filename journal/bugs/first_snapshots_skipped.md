# Manual snapshots used up the first automatic ones

**Found by** a tester (a model), on real nodes.

**How it showed.** After two tries of `snapshot create` and `snapshot delete`, a new cluster had no snapshot for its first
day.

**Cause.** The early waits went by the count of all snapshots, manual, failed and deleted ones too.

**Fix.** They go by whether there has been an automatic one, and whether that was in the cluster's first hour. A new count in
the state would have differed between old checkpoints and a replay.

**Test.** `test_snapshots_that_were_deleted_do_not_use_up_the_first_automatic_ones` in
`tests/simulation/snapshots/test_snapshot_schedule.py`.

**Cost.** None.
