# A clean stop of all nodes stranded shards that a kill did not

- **Found by** a tester (a model). Script: `clean_stop_strands_shard`.
- **How it showed.** Five nodes got SIGTERM, and three came back. A third of the shards were lost, though a node that was up had
  all their records. `give-up` then destroyed them.
- **Cause.** A shard drops its first stopper, and goes on with two trusted replicas and a spare. Nothing recorded that the dropped
  replica has every earlier write, and the spare every later one. Kills that are more than 2 s apart did the same.
- **Fix.** While fewer than three replicas are trusted, the state lists each set of nodes that a write may have gone to
  (`cluster/control/merge_partial.py`). Damage, an old disk, a release or a revocation strikes a node from the sets. When the shard has
  been lost for 10 s and the nodes that are up meet every set, `Regroup` makes them its members, and they are merged.
- **Not chosen.**
  - Keeping the stopper in sync: each step of a rolling restart would hold writes for 2 s, and nodes that stop one after another
    would still strand the shard.
  - Keeping it eligible until the first write without it: under load that is a quarter of a second.
- **What is left.** From six nodes up, the spare may be among those that stay away. Writes that it took are then on no node that
  is up, so the shard is rightly lost. Sets are kept only from this release on; `give-up` merges a shard that is stranded already.
- **Tests.** `tests/simulation/replication/test_clean_stops.py`.
- **Cost.** Such a shard is away for 10 s more than after a kill. As after any merge of suspects, the doors then look records up
  in the log.
