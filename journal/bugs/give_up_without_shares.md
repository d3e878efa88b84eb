# A give-up waited for shares of the snapshots' key

Found by a tester (a model). It has no script.

**How it showed.** One of seven nodes was away when the snapshots' key was dealt. A shard's three nodes were lost, and the one came back.
Four nodes were up with three shares, four were needed, and the shard was never loaded.

**Cause.** Only a node that had led the snapshots had the key in memory, and could deal it again.

**Options.** A lower threshold would let a minority's disks open the key. Dealing only when all are up would stop the first snapshot.

**Fix.** While some keeper lacks a share, every voter holds the key in memory (`Vault.stand_by`), and deals it once that reaches one more.
Any majority of the voters has one of them. A voter could always gather this key, since any may lead. No node's data key is held so.

**Test.** `test_a_shard_that_is_given_up_serves_though_few_nodes_have_shares_of_the_snapshots_key`.

**Cost and limit.** The key is in more processes' memory meanwhile. If all of them restart too, only the shares are left, and too few
cannot open it.
