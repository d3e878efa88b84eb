# A cluster whose dead voter kept its vote said that it was healthy

**Found by** a tester (a model), with `01_healthy_with_a_dead_voter.py`. It came with [an earlier fix](vote_fills_disk.md), and was in no release.

**How it showed.** Of four nodes, a voter died and was revoked, and the node without a vote had no room for etcd. The status was
`healthy`. An ordinary restart of another voter then stopped the cluster.

**Cause.** Health looked at replicas and keys, and took for granted that a vote passes on.

**Fix.** The leader has the problem `stuck_vote` while a voter that is gone would be relieved if another node had room.

**Test.** `test_a_dead_voter_of_four_nodes_keeps_its_vote_until_another_has_room_for_etcd` now asks for the problem, and for its end.

**Cost.** A new leader may show the problem for a few seconds without cause, until the nodes have reported their room.
It may also lack it for a moment.
