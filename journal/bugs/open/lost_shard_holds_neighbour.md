# A lost shard holds up the erasures of tenants that have nothing on it

**Found by:** a tester (a model), on real nodes. Open. The earlier release has it too.

**Severity:** medium-high. A majority is up, and the wait lasts until the shard returns or is given up. `waiting_on` names
only the snapshots. Nothing leaks, and no certificate is false.

**Promise:** P4, P35; docs/health.md, "Other tenants wait only until the nodes have been away for `evict_after_s`".

**Trigger:** seven nodes, two shards. Take a snapshot, spread `big` to both shards, stop the three nodes of its second one, and
erase one of its people. Then erase a person in a tenant that lives only on the first shard.

**Likely cause:** the archive has one debt for each shard, for all tenants, and signs through one position
(`ArchiveCustodian.debts`). The first shard's files hold records of `big` that have moved, so `Reach.of` must ask their new
owner, and raises `Waiting`. `SnapshotWorker._purge` reaches all tenants before it purges any.

**A fix needs** a receipt of the archive that can leave a tenant out, or a way to learn from the log alone which moved records
gained the subject. Skipping the lost owner is no fix: the old row of such a record would stay in a `verified` snapshot.

**Seen:** 2 of 2, still open after 75 s with `evict_after_s=10`. It holds without the erasure in `big`, or if all snapshots are
newer than the spread.

**Test:** `test_a_lost_shard_holds_up_no_other_tenant_though_a_snapshot_is_older_than_a_move_to_it` in
`tests/known_bugs/test_lost_shard_neighbours.py`, expected to fail.
