# After any trusted start, a regrouping left records that an erasure missed

**Found by** a tester (a model), on real nodes, with `01_regroup_after_trusted_start.py`. No release had it.

**How it showed.** Five nodes had once been started with `--trust-disk`, before any tenant existed. Then came the faults of
[an earlier bug](regrouping_brings_moved_records.md), on a tenant's second shard. The tickets were written again with another person.
His erasure completed with a valid certificate, and searches still gave ten of the tickets with their first text.

**Cause.** A merge retired no stray record once any start had been trusted, since it might be the only copy. Nothing ended that.

**Fix.** The only copies are now [handed over](trusted_folders_before_a_spread.md). A merge spares strays only until its shard has done that.

**Test.** The last in `tests/simulation/upgrades/test_trusted_spreads.py`.
