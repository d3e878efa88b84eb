# A node that handed over its replicas lost them if it restarted

- **Found by** a tester (a model), with the script `donor_deletes_before_the_copy`.
- **How it showed.** Of four nodes, none had room for one more replica, so the removal of one waited. When that node restarted, it deleted
  its replicas, and their shards kept two until there was room.
- **Cause.** Below five nodes a write needs two disks, and two rules let a replica go at that count. A node that had dropped out of a shard
  deleted a replica that was not wanted there. And a leaving node that was away for 3 s was revoked.
- **Fix.** While a shard has fewer whole replicas than it wants, a former holder keeps its copy and the primary takes it back. A leaving
  node is revoked at two other copies only once it has been away for longer than a restart takes.
- **Not chosen.** Always waiting for three copies would make the erasures that wait for a dead node wait for room as well.
- **Cost.** Below five nodes, the key of a node that has just died and is removed lasts up to two minutes longer, unless its copies end sooner.
- **Test.** `test_a_leaving_node_that_restarts_keeps_its_replica_until_that_is_copied`
