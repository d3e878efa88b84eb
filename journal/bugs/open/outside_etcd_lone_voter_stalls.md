# On an outside etcd, a cluster of two stops when its voter's disk is swapped

**Found by.** A tester (a model), 3 runs of 3. It is new with the rule that a node asks a majority of the voters where the
log ends; 1d888f0 is back in 6 s. The rule stays, since the forks that it ends lost tenants.

**How it shows.** `etcd_endpoints` is set, there are two nodes, and n1 starts on an empty data folder. Nothing is served and
nothing is lost. The nodes say only that they cannot write to the control log. `--trust-disk` on n1 cures it.

**Cause.** n1 is the only voter. `Log._beyond` gives no vote until it has booted, which takes an append, which needs that
vote.

**A likely fix.** Where the only voter does not remember, take the word of a node that does not vote and has a current disk.

**Test.** `test_two_nodes_on_an_outside_etcd_outlive_the_voters_disk` in `tests/known_bugs/test_stuck_membership.py`.
