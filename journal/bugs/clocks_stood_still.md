# A replaced machine whose clocks stood still served erased people

**Found by** a tester (a model). It was a known issue (N6 of [the outcomes](../outcomes.md)).

**How it showed.** A cluster was frozen with its clocks, restored elsewhere, and resumed. For two seconds it served a person whom the
new cluster had erased.

**Cause.** By its own clock its lease still ran, and its next look at the bundle was not yet due.

**Fix.** Before its freshness round, a request waits for a read of the tail that began after it arrived (`gate/claim_checks.py`). The log
process makes one read at a time for all who wait, and a claim ends the lease. Erasures do not wait, since they write to the bundle anyway.
After a read that fails or takes 250 ms, a serving process stops waiting until one succeeds. So a bundle that hangs costs one wait.

**Tests.** `tests/simulation/bundle/test_stopped_machines.py`. The simulated store answers this read at once. With its usual pause of up to 10 ms,
every request came later, and `test_counts_and_hits_are_exact_at_every_moment` made too few checks during its move.

**Cost.** Three real nodes answered one keyword search at a time, in three alternating runs of 500, on a machine with more load than cores.

| Bundle | Median before | Median after | CPU a search before | CPU after |
| --- | --- | --- | --- | --- |
| A local folder | 1.0 to 1.2 ms | 2.3 to 2.4 ms | 0.9 to 1.1 ms | 2.0 to 2.3 ms |
| MinIO on loopback | 0.9 to 1.2 ms | 3.6 to 4.2 ms | 0.7 to 1.0 ms | 2.3 to 3.2 ms |

Searches that come together share a read, but throughput was not measured. A remote bucket adds one or two of its read times to each
search, and a busy node reads the tail without pause, which costs money where requests do.

**Since.** [The look has left the usual search's path](../recent-values.md), and gets two tries of 2 s.

**Left.** A machine that cannot read the bundle in time still goes by its lease. [The limits](../limits.md) say why.
