# A node that hands over its replicas loses them if it restarts

**Found by** a tester (a model), with the script `donor_deletes_before_the_copy`.

**How it shows.** Of four nodes, none has room for one more replica, so the removal of one waits. If that node restarts, it deletes its
replicas, and their shards keep two until there is room. Nothing is lost, and health says so. A rotation of its key ended with three again.

**Cause.** Below five nodes a write needs two disks, and two rules let a replica go at that count. A node that has dropped out of a shard
deletes a replica that is not wanted there (`erasure/custodian.py`). And a leaving node that is away for 3 s is revoked (`placement/plan.py`).

**Not tried.** We only weighed these.

| Option | Why not |
| --- | --- |
| The node keeps the replica, and the primary takes it back | It helps only if the restart takes under 3 s. Erasures would wait for a node that is not taken back. |
| Revoke a leaving node only at three other copies | A dead node cannot be told from one that restarts. Its removal, which is how an operator ends the wait of erasures, would then wait for room. |

**Beside it.** The same runs showed [a vote that filled a disk](../vote_fills_disk.md), and one more way into the reserve. While a voter starts
its etcd again, etcd's spare log file of 61 MB is gone for a second, and [a copy may be given that room](../copy_takes_the_room_of_etcd.md).

**Test.** `test_a_leaving_node_that_restarts_keeps_its_replica_until_that_is_copied` in `tests/known_bugs/test_crowded_disks.py`.
