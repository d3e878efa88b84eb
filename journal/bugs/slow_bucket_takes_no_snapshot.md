# No snapshot ended in a bucket that needs 0.4 s for each request

**Found by** a model, on three nodes with MinIO behind a proxy, and then in the simulation.

**How it showed.** The snapshot stayed `running`, and said that its leader made no progress. On the real nodes an erasure then
completed, in 30 to 50 s. The manual asks for a store that takes under 20 ms for a write.

**Cause.** A leader had to open the archive within 9 s, and that is dozens of requests in a row. The next began anew.

**Fix.** A leader may be silent for twice as long as it last was, between 9 and 72 s. A turn that ends in silence thus doubles the limit.
Counting each step as progress was not chosen: a leader that always fails at a late step would keep the role.

**A wrong guess.** We first set the limit back to 9 s at each beat. At 0.6 s a single beat takes longer than that, so later snapshots still
never ended. In the simulation, once each, in seconds:

| Each request takes | First, before | Later, before | First, set back | Later, set back | First, now | Later, now |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4 | never | 16 | 66 | 16 | 66 | 16 |
| 0.6 | never | never | 131 | never | 131 | 32 |
| 0.8 | not run | not run | never | never | 180 | 150 |

"Never" is still running after 600 s or more.

**Cost.** A node whose mount hangs still gives the role up after 9 s. If it is elected again before any beat of its own succeeds, it keeps the role
for up to 72 s, and erasures wait meanwhile.

**From 0.9 s a request,** the two reads by which a node sees the places outlasted their limit of 1.8 s, and the places counted as away.
The two reads now run side by side, and a later snapshot ends within 200 s at 1 s a request. A place that needs 1.8 s for one read still
counts as away, and the status says that it does not answer. We did not raise that limit: it lies within the election's 2 s, which is how a
hung node is passed over.

**Test.** `test_a_snapshot_ends_in_a_slow_bucket`.
