# Writes stopped for want of the snapshots' key

Found by a tester (a model), with `writes_need_snapshot_shares`, in [the copies of writes](../carbons.md).

**How it showed.** One node of seven missed the first snapshot. After a power cut, a bare majority with that node took no write.

**Cause.** Carbons were sealed under the snapshots' key, so each primary had to gather its shares.

**Fix.** They are sealed to a public key, which the log gets when that key is first opened. Only a give-up needs the private half. If the key was
lost under an earlier release, the log says so, and no carbons are made until the snapshots have a new one.

**Tests.** `test_a_majority_takes_writes_though_one_of_its_nodes_missed_the_first_snapshot` and
`test_writes_go_on_though_the_snapshots_key_is_lost_for_good`.

**Cost.** One X25519 exchange for each carbon. Whoever has the cluster's secret and can write to the bundle could then forge a carbon, as they could a fact, until [binders were signed](../signed-binders.md).
