# A snapshot waited for a node whose writes had just begun to hang

**Found by** a developer (a model), as what [an earlier fix](snapshot_left_to_hung_node.md) had left. A tester (a model) found the same
of erasures, with `hung_worker_holds_erasures`.

**How it showed.** In the simulation the snapshot never ended. On real nodes each of that node's steps took two minutes, and
the shard's erasures waited for each.

**Cause.** A node tried a write only after trouble, and a task that hangs is no trouble to anybody.

**Fix.** Once a task has taken ten seconds, the leader has its node try small writes. If those fail, the leader does the task.

**Not chosen.** Having every node try writes during a snapshot. A busy leader could then lose its role to a slow store, and the
next would begin the snapshot anew.

**Test.** `test_a_snapshot_does_not_wait_for_a_node_whose_writes_have_just_begun_to_hang`.

**Cost.** Two small writes a second from a node whose task is long.
