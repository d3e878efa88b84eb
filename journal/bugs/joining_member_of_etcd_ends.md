# Two members of etcd ended with a fatal error

- **Found in** a rehearsal of [the large run](../large-run.md), when a zone was lost on 15 nodes.
- **How it showed.** We lost and replaced a zone in five runs on 12 or 15 real nodes, and kept the logs. Four members, in three runs,
  ended with `discovery failed: error validating peerURLs`. A fifth panicked with `failed to find local ID in cluster members`: it was a learner that
  the leader had removed as it started.
- **Cause.** A learner starts with the list of members that it was given, and etcd ends if its peers have another. In both cases that we traced, the leader
  had removed a lost voter within 0.2 s of the learner's joining.
- **Harm.** None was seen. A learner has no vote and no data. Those two were started again within a second, and voted within three.
- **Not changed.** The leader could put removals off while a learner starts. But a dead voter raises the quorum, and a stuck learner would then keep it
  for 30 s. One of the two removals also began before the joining, so that rule would not have prevented it.
- **Test.** `tests/etcd/test_rules.py` checks that this ending is not held against the member's folder.
