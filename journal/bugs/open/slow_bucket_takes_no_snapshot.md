# No snapshot ends in a bucket that needs 0.4 s for each request

Seen by a model on three nodes with MinIO behind a proxy, and then in the simulation.

**How it shows.** The snapshot stays `running`, and says that its leader makes no progress. On the real nodes an erasure then
completed, in 30 to 50 s. The manual asks for a store that takes under 20 ms for a write. In the simulation, once each:

| Each request takes | The first snapshot | A later one |
| --- | --- | --- |
| 0.1 s | 10 s | 5 s |
| 0.3 s | 40 s | 12 s |
| 0.4 s | still running after 900 s | 16 s |
| 0.6 s | still running after 900 s | still running after 900 s |

**Cause.** A leader must open the archive within 9 s, and that is dozens of requests in a row. The next begins anew. With 60 s in
place of 9, both cases of the test pass.

**Why it was left.** That limit also takes the role from a node whose mount hangs, or that cannot get the key, and erasures wait
meanwhile. Counting each step as progress would let a leader that always fails at a late step keep the role. What is left to try is a limit
that doubles with each turn that ends in silence.

**Test.** `test_a_snapshot_ends_in_a_slow_bucket` in `tests/known_bugs/test_slow_buckets.py`.
