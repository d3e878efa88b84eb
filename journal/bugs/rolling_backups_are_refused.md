# Backups of nodes that were stopped in turn were all refused

**Found by** a tester (a model), with the script `rolling_backups_are_refused`.

**How it showed.** Each node was stopped, copied and started, as the manual says. The restore found no whole copy of any
shard.

**Cause.** A clean stop logs `Stopping`, which takes the node out of its shards, and a copy was judged by its folder's
last state.

**Fix.** A copy whose node had left its shard by stopping is judged by the state just before that entry, and counts as
whole up to that entry's time.

**Test.** `test_folders_that_were_copied_while_each_node_in_turn_was_stopped_are_whole`.

**Cost.** A restore reads the log of each such folder once or twice more.
