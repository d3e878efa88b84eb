# Any writer of an outside etcd could append an admin token

**Found by.** A tester (a model). It is B38, and has no script.

**How it showed.** A removed node still reached the operator's etcd. It wrote an entry with a token of its own making, and every node took it.

**Cause.** Nodes believed whatever continued the hash chain, which anyone can compute. Reading showed two more cases. An entry or a tip that did
not continue it made every node give up its own log, and a value that was no entry stopped the log process.

**Fix.** [Entries lie in an outside etcd with a member's signature](../signed-entries.md), and a node acts on no other.

**Tests.** `tests/simulation/control_log/test_etcd_writers.py`, and on a real etcd `test_another_writers_entry_makes_no_token_and_a_recovery_goes_on_without_it`.

**Cost.** With an outside etcd, one signature for each entry, and one check of it on each node. A node that starts gets the log from its peers.

**Left.** Such a writer can stop the log until `efface cluster recover`, as it could by deleting keys. A cluster whose nodes have no keys of
their own yet believes etcd until `rotate-keys`, for which `efface status` asks.

## A node that has missed the removal

Such a node still counts the removed node as a member, which can replace the entries in etcd that it has yet to read. If no peer gives it the true
ones first, it takes the forged one. In the simulation it then gave its status to a forged admin token. The voters agree to none of its entries.

**Fixed for a node that starts.** When its peers give it nothing, it takes from etcd only entries that the recovery bundle has too. The test is
`test_a_node_that_missed_a_removal_and_reaches_no_peer_takes_no_token_from_the_removed_node`. If the peers lack those entries and the bundle's copy is damaged, it waits.

**Fixed for a node that runs.** Its watch takes each entry before the bundle has it, so the same check cannot serve. Once a second the log process
asks the voters where their logs end, and it believes etcd only for 5 s after it had all that a majority had (`cluster/control/freshness.py`).
Otherwise it takes entries from its peers. The serving processes' freshness rounds would not do, since they show only what was announced.
The test is `test_a_node_that_was_frozen_during_a_removal_takes_no_entry_from_the_removed_node`.

That left those 5 s, and the withdrawal came only 4 s after the removal, so the test passed by the luck of its timing. A longer wait alone would only have
hidden that: a node can be frozen just before the withdrawal. Now a node believes no signature in etcd of one that it knows to be removed and without a vote,
and the withdrawal waits 6 s, by when each fresh log has the removal. The same test also freezes the node a second before the withdrawal.
