# After a restore, a person whose tenant it lacked was certified as not found

**Found by** a tester (a model), with `young_tenant_lost_not_found.py` and `loss_before_upgrade_not_found.py`.

**How it showed.** A tenant's first record was stored a moment before the cluster was lost. After the restore the tenant was
written again, and that record's person was `found: false`. So was one whose record a restore under 1d888f0 had lost.

**Cause.** A restore marked only the tenants that its log had, and only if this release ran it.

**Fix.** In a cluster that was ever restored, no new erasure is `found: false`. A `give-up` under an earlier release was
[marked later](trusted_start_not_found.md).

**Test.** `test_a_restore_does_not_certify_that_a_person_of_a_tenant_that_it_lacked_was_not_found`.

**Cost.** Tenants that are new since a restore also get null for a typing error.
