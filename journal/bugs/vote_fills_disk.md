# A dead voter's vote filled another node's disk

**Found by** a tester (a model), as a lead. A fixer (a model) showed it on four real nodes.

**How it showed.** The node without a vote had 60 MB to spare, and a voter was killed. After 20 s its vote passed to that node, whose
etcd took 122 MB. Its shards then refused writes for as long as we watched. With one node dead, it could not leave them either.

**Cause.** A nearly full node was the last choice, but still relieved any voter that was silent. Up to ten nodes no promise needs that:
every majority of the nodes holds a majority of the voters, wherever the votes are.

**Fix.** Such a node gets a vote only if the voters are too few, a voter is being removed, or the cluster has 11 nodes or more
(`placement/voters.py`). The same mistake was in two more places. A new leader took a node that had yet to report for roomy, and
the room that a copy had yet to take counted as spare.

**Tests.** `test_a_dead_voter_of_four_nodes_keeps_its_vote_until_another_has_room_for_etcd` and `test_a_vote_does_not_take_the_room_of_a_copy`
in `tests/simulation/availability/test_full_disks.py`. `test_a_vote_goes_to_a_nearly_full_disk_only_if_a_majority_of_the_nodes_may_need_it` replaces a test
that asked for the old choice on four nodes; it now asks for it on eleven, and after a removal. The run on real nodes refused no write after the fix.

**Cost.** While the only node without a vote is nearly full, an even cluster no longer outlasts the loss of half its nodes, one after
another. After a change of leader a vote may pass up to 5 s later. A node's report to the leader has one more field.

**Left.** Where the vote is needed and no node has room, etcd still takes it from the reserve.
