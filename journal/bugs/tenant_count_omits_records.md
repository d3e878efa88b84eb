# A tenant's erasure counted too few records

- **Found by** a tester (a model), with `tenant_count_omits_records`.
- **How it showed.** A tenant of ten records was erased after four were deleted, or just after their person was erased. Its certificate counted exactly six.
- **Cause.** It took the catalog's number of living records, while a person's erasure also counts markers and records that await their purge.
- **Fix.** It goes through the same tally as any other erasure.
- **Tests.** `tests/simulation/lineage/test_redacted_parents.py`.
- **Cost.** Each replica walks the tenant's records once, in steps.
