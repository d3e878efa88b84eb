# A tenant that kept erasing was never compacted

- **Found by** a tester (a model). Script: `churn_with_erasures`.
- **How it showed.** With updates and an erasure every 20 s, 11 MB of records took 173 MB of disk, and it never came back.
- **Cause.** The sweep skipped a tenant with an erasure since the last sweep, because the erasure would ask for a purge. But a
  purge only overwrites what is dead. A file goes once nothing in it lives, and only the sweep moves the living out.
- **Fix.** A slice with a file that is mostly dead is always compacted. The skip is left for slices that need only a purge.
  Compacting inside the erasure's purge was dropped on paper: the certificate would wait for work that it does not need.
- **Test.** `test_a_tenant_that_keeps_erasing_is_compacted` in `tests/simulation/erasure/test_compaction.py`.
- **Cost.** Such a tenant now pays for compaction as others do. An erasure's purge may wait behind the sweep's.
