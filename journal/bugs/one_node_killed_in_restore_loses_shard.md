# A shard was called lost when one node died during a restore

**Found by** a tester (a model), with the script `one_node_killed_in_restore_loses_shard`.

**How it showed.** One of three nodes died after it had loaded a shard. That shard was never served, though two whole
copies were up.

**Cause.** The load goes on without a node only in the shards that it has yet to fill. The first merge of the others
waited for it, as it did for a node that died after the load.

**Fix.** A restored shard takes no write before its first merge, so any member that has lost nothing has all of it.
`LostShards` has the merge begin again without members that have been away for ten seconds, under another primary, since
a merge keeps its members for its whole term.

**Test.** `test_a_restore_goes_on_without_a_minority_that_dies_with_its_shards_loaded`.

**Cost.** None.
