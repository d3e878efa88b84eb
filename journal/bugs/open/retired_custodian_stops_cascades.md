# Under a hold, erasures wait for a retired custodian's table

**Found by** a tester (a model), with the script `retired_custodian_stops_erasures_under_hold`. It is [fixed](../purger-cascaded-into-held-row.md) for a tenant that has one custodian left.

**How it shows.** A tenant has a hold and at least two custodians. A deletion would cascade to a row with no valid keys, in a table whose custodian was retired. That is a fault,
and the tenant's erasures wait until the release, or until that table's trigger `efface_refuse_erased` is dropped, as the fault says.

**Cause.** `outside/postgres_cascades.py` knows a custodian's table by that trigger, and `custodian remove` does not touch the store.

**To try.** Have the cluster list the addresses in its living custodians' fingerprints, and compare them with the table's claim in `efface_notes`. A table keeps only its last claim, and
a custodian may have no fingerprint. Any such doubt must count as a living custodian, or a held row is lost.

**Test.** `test_no_erasure_waits_for_a_retired_custodian_beside_two_others`, which is expected to fail.
