# Of two nodes, the voter answered nothing after a restart while the other was dead

**Found by** a tester (a model), with `lone_replica_goes_dark.py`. It was in no release.

**How it showed.** n2 died and n1 was restarted. Its searches got 503 for good, and revoking n2 did not help.

**Cause.** [A replica that has just loaded](lone_replica_shows_uncommitted.md) waits until every trusted one has its records.
A dead one is dropped once a spare has copied them, and two nodes have no spare.

| Option | Verdict |
| --- | --- |
| Do not wait for a revoked node | Searches would still stop for `evict_after_s` |
| Log that the other must merge this replica | Its erasures would wait for that merge |
| **Of two nodes, do not wait for a silent one** | Chosen |

**Fix.** Neither of two replicas is ever dropped, and a new primary merges every trusted one. So a record that the voter shows
stays, unless its disk is lost. A cluster of two does not survive that.

**Tests.** The two `test_of_two_nodes_` tests in `tests/simulation/restores/test_uncommitted_records.py`.

**Wrong guess.** That the other would need a new rule to take the record. Its test passed without one.

**Cost.** A snapshot waited for the other node if a write had been left uncommitted. [That is fixed](snapshot_waits_for_second_of_two.md).
