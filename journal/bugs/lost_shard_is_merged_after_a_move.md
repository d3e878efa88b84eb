# A shard that lacked files was merged after all

**Found by** a tester (a model), on real nodes. It is a gap in [this fix](emptied_shard_is_healthy.md).

**How it showed.** All replicas lacked a segment, so the shard was lost. A node was then removed and another restarted. The
shard became healthy without 64 of 150 records, and `give-up` was refused.

**Cause.** A start that found any file of the shard took the node off the list of emptied ones, until its load put it back.
In between the primary let a new node join, which counted as a replica that lacked nothing.

**Fix.** Replicas that lack files have a list of their own, and only a load that finds the files, or a repair, ends that. The
shard is lost if all the nodes that a merge rests on are in either list.

**Test.** `test_a_shard_that_lacks_files_stays_lost_though_a_node_leaves_and_another_restarts`.

**Cost.** None.
