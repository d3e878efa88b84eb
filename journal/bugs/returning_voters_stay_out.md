# After `cluster recover`, a returning node may never rejoin

**Found by.** A tester (a model), in 2 of 3 runs, and on 1d888f0 too when `fdatasync` takes 150 ms.

**How it shows.** Of 11 nodes, five voters are killed, the cluster is recovered, and the five start together. One or two
never become ready, and log that another cluster has taken over the bundle. A second restart cures it.

**Cause, from the code and the logs.** A new era reaches `Stamper.adopt` during the last save of `Stamper.check_disk`.
`EtcdMember.check_disk` takes it as `_era`, while the children read the old one from the disk, so `_is_era_over` never
becomes true.

**Fix.** `check_disk` reads the era from the disk, as the children do. A newer one in memory then restarts the node.

**Test.** `test_an_era_that_comes_while_the_verdict_is_saved_restarts_the_node` in `tests/etcd/test_old_disks.py`.

**Cost.** None.
