# A person whose record was lost was reported as not found

- **Found by** a tester (a model), as a lead with no script.
- **How it showed.** A `give-up` lost a record that was written after the snapshot. Its person's erasure then said
  `found: false` with exact counts, as for a typing error. The same held after a restore.
- **Cause.** Only erasures that were open at the loss counted as inexact. Nothing is left that names whom a loss took.
- **Fix.** The ledger lists the tenants of a shard that is given up or merged from damaged replicas, and all tenants at a restore.
  A later erasure of theirs that counts nothing has `at_least`, and `found` is null. One that counts something is as before.
  Only entries of format 3 add to the list, so earlier certificates keep their hashes.
- **Test.** `test_a_person_whose_record_was_lost_is_not_reported_as_unknown` in `tests/simulation/restores/test_after_give_ups.py`.
- **Cost.** Those tenants' erasures never again report a typing error. A preview still says what is stored now.
- **Left.** Losses under an earlier release, and a tenant whose very first write was lost with the cluster, before the bundle knew of it.
  Both were [fixed](young_tenant_lost_not_found.md) [later](trusted_start_not_found.md).

## Disks in doubt

A tester's lead, shown in the simulation: old folders that were started with `--trust-disk` lose records too, and their people
were reported as not found. Such a start now lists all tenants. A start with a bare majority does not, since the absent node's
replicas are merged before it signs. If it is revoked first, the tenants of those shards are listed, and their open erasures count too.
The tests are `test_a_person_whose_record_old_folders_lack_is_not_reported_as_unknown` and
`test_after_a_bare_start_nobody_is_reported_as_unknown_if_the_third_disk_is_never_merged`.
