# A copy loses its room if its node restarts and its primary is silent

**Found by** a fixer (a model), in the code of [an earlier fix](restart_in_copy_fills_disk.md). It has been shown only in the simulation.

**How it shows.** A node has room for one of two replicas, and restarts during the first copy. That shard's primary does not answer it
for 15 s, as when it is loading. The node then takes both, and goes into its reserve, which stops its shards' writes. Nothing is lost.

**Cause.** Only the primary can tell the node how large the first copy is, and new copies wait 15 s for that at most.

| Option | Why not |
| --- | --- |
| Wait with no limit | A lost shard would keep every other from using the node as a spare, however much room it has. |
| Refuse the first copy when it goes on | The node holds part of it, so that shard's erasures would wait for room. |
| Keep the sizes in a file | Tried, see below. |

**Tried, and not kept.** Each store wrote its offers to `control/copies-SLOT` as it made them, in about 15 lines. The test then passed,
but `test_nodes_come_and_go_with_every_promise_kept` failed for two seeds: the file stayed on the disks of removed nodes. Beside the
manifests it would be wiped with them, but a write could race with that wipe, and that folder is how a node tells that it has lost
its replicas. We judged that a larger risk than this bug.

**Fix.** The command that adds a member to a shard carries the size of the copy, so a node that has restarted asks nobody.

**Test.** `test_a_copy_keeps_its_room_though_its_primary_is_silent_after_a_restart` in `tests/simulation/replication/test_room_for_copies.py`.
