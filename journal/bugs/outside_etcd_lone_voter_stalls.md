# On an outside etcd, a cluster of two stops when its voter's disk is swapped

**Found by.** A tester (a model), 3 runs of 3. It is new with the rule that a node asks a majority of the voters where the
log ends; 1d888f0 is back in 6 s. The rule stays, since the forks that it ends lost tenants.

**How it shows.** `etcd_endpoints` is set, there are two nodes, and n1 starts on an empty data folder. Nothing is served and
nothing is lost. The nodes say only that they cannot write to the control log. `--trust-disk` on n1 cures it.

**Cause.** n1 is the only voter. `Log._beyond` gives no vote until it has booted, which takes an append, which needs that
vote.

**Fix.** The only voter, while it does not remember, asks the nodes that do not vote (`Log._know_the_end`). Letting it
answer in their name was rejected: a voter that is replaying an early part of the log would then let one node count twice.

**Test.** `test_two_nodes_on_an_outside_etcd_outlive_the_voters_disk` in `tests/simulation/control_log/test_restored_etcd.py`.

**Wrong guess.** That the voter then becomes whole. In an encrypted cluster of two it holds the only copy of the keys, so on
an empty disk it never gets ready, and the other node serves only until it restarts. One of two is no minority.

**Cost.** None.
