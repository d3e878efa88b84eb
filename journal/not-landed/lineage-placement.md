# Where a tenant's artifacts live

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [lineage-placement.md](../lineage-placement.md) or rewrote there.

Only the last was built, and it has since gained an exception (below). A stand-in is a SOURCE item: the record's id and subjects, with a local number. Lineage is then

## Beside its parents

All on the first shard cost a spread tenant 29 bytes of lineage a chunk for its nightly summaries, against 6 on one shard, and
one core built them all. Yet a nightly summary's parents all lie on one shard. These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Any shard may hold remote records and parent artifacts | A later subject must reach every shard. And no shard can be saved last, which is what gives a snapshot's remote records all their subjects |
| The shard is read from the id, `nightly/3/...` | No look-up, but nothing for a client's summary of one ticket |
| **A home for an artifact whose parents are all that shard's records, a pointer on the first shard, and one way back** | Chosen. Links, snapshots and the checks for cycles stay as they were |

An artifact is gathered to the first shard, with its version and content, before anything would break that rule. It is frozen
first: with a copy and then a comparison, a write acknowledged in between would be lost. Its home then keeps a pointer, not a
stub, since the archive's purge takes a stub to mean that the artifact is gone for good. A snapshot may save it on both shards,
so after a loss each home asks the first shard about its artifacts.

`python benchmarks/summaries.py --nightly --chunks 1600000`, on eight cores that others used too (load average 32 to 40), one
run each:

| | Summaries a second | ms of the busiest process for each | Lineage in memory; on disk, bytes a chunk |
| --- | --- | --- | --- |
| One node, 1 shard | 182 | 5.43 | 5.1; 6.1 |
| One node, 8 shards | 745 | 0.78 | 7.1; 6.1 |
| Three nodes, 1 shard | 183 | 5.46 | 5.1; 6.1 |
| Three nodes, 8 shards | 674 | 0.92 | 7.0; 6.1 |

That is 4.1 and 3.7 times as fast, short of the five that was wanted. The busiest process does a seventh of what it did, and
the work in all is the same, so free cores should give more. That was not measured.

What this does not help: a summary whose parents lie on several shards, which is nearly any that a client chooses, and a second
level, which gathers the first. Those cost what they did. Keeping a cited artifact at its home would need its rebuilds, versions and
death reported to the first shard, and the remote records would be needed there all the same.

The simulation found two mistakes. Verification took a pointer for an item with chunks that the index lacked. And a gathering
that was cut short was finished only if the home held the artifact. If the post had never arrived there, the two shards pointed
at each other for ever (2 schedules in the first 900). The home's pointer is now marked as leaving too. Answering 404 on such a
cycle was weighed and dropped: a replica that falls out of sync during the read could show one for an artifact that exists, and
posts would still have failed. A first shard that is refilled from a snapshot makes the same cycle, so after a loss a home also
asks about its pointers, but not while a merge may still bring the artifact back.
