# A revived record kept its key while no custodian had a fingerprint

Found by a tester (a model). It was left of [an earlier bug](deleted_revision_is_shown_again.md).

**How it showed.** With a purger that was written for 0.2.0, the gate showed a deleted record's rows once it was written again.

**Cause.** Such a purger looks for its tasks' exact keys, so lives were not counted in its tenants.

**Fix.** They are counted in every tenant that has had a custodian. Before a key of a new highest life is given out there,
`ListLives` puts that number in the log and the bundle, and tasks list a key for each life up to it. From the 64th, receipts
with no fingerprint are refused instead. A sweep for each erasure was rejected, since steady erasures would void every sweep.

**Test.** `test_the_gate_hides_a_revived_records_old_row_though_a_custodian_has_no_fingerprint`,
`test_a_purger_with_no_fingerprint_is_given_the_very_keys_that_rows_carry`,
`test_a_purger_with_no_fingerprint_is_refused_once_a_record_has_more_lives_than_tasks_list`.

**Cost.** In such a tenant, up to 64 entries in the log, and tasks up to 64 times as large. The old purger's sweep
had [a bug of its own](old_purger_relabels_revived_rows.md).
