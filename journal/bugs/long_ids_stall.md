# A write with many long ids held a serving process

- **Found by** a tester (a model). Script: `long_ids_stall`.
- **How it showed.** After 100 records with 1,000 long ids each, no node answered a search or an erasure for 80 s.
- **Cause.** The pattern for addresses was quadratic, which the fix of display names had already ended. But 128 records, and
  so up to 128,000 ids, were still checked and folded in one step.
- **Fix.** Steps are cut by subjects, phrases, keys and text, and a record's ids are taken 128 at a time. The script's ids
  also fall under the [limit on growth](one_record_stalls_all_replicas.md).
- **Tests.** `test_no_step_checks_all_the_subjects_of_a_batch` in `tests/simulation/writes/test_heavy_writes.py`, and
  `tests/cluster/test_heavy_batches.py`.
