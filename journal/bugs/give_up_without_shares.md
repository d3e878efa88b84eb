# A give-up waited for shares of the snapshots' key

Found by a tester (a model). It has no script.

**How it showed.** One of seven nodes was away when the snapshots' key was dealt. A shard's three nodes were lost, and the one came back.
Four nodes were up with three shares, four were needed, and the shard was never loaded.

**Cause.** Only a node that had led the snapshots had the key in memory, and could deal it again.

**Options.** A lower threshold would let a minority's disks open the key. Dealing only when all are up would stop the first snapshot.

**Fix.** While some keeper lacks a share, every voter holds the key in memory (`Vault.stand_by`), and deals it once that reaches one more.
Any majority of the voters has one of them. A voter could always gather this key, since any may lead. No node's data key is held so.

**Test.** `test_a_shard_that_is_given_up_serves_though_few_nodes_have_shares_of_the_snapshots_key`.

**Cost and limit.** The key is in more processes' memory meanwhile.

**If all of them restart too,** only the shares are left. But the bundle's head has the key under the recovery key, and an operator is
present. `efface cluster give-up` now asks whether too few shares are up, opens the sealed key on the operator's machine, and gives it
to a node. That checks it against the head, and deals it again (`snapshots/unlocking.py`). Sending the recovery key itself would have
saved a call, but that key opens every later archive too.

The test is `test_a_shard_that_is_given_up_serves_with_few_shares_though_every_voter_has_restarted`, which now makes the command's two
calls. The command was also run on seven real nodes, with the file in another folder.
