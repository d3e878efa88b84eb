# Where a tenant's artifacts live

## The problem

A summary's parents can lie on any of its tenant's shards. Publishing must refuse a stale parent and a cycle, rebuilds
must go parents first, and the replica that holds the summary must be able to decide alone whether a tombstone reaches
it.

## Options, by arithmetic

For a tenant on 16 shards whose records are each in four summaries of 200, under a second level:

| Option | Stand-ins for other shards' records | Checks at publish | A subject added later is told to |
| --- | --- | --- | --- |
| Artifacts placed by the hash of their id | Each record is in 8 lineages, which fall on about 6 shards: 6 stand-ins a record | Across shards, so a cycle can slip between two checks | All 16 shards |
| Each artifact carries its subjects' digests | None, but 16 bytes × 8 = 32 bytes a chunk, against a budget of 12 | The same | Every artifact that holds the record |
| **All on the tenant's first shard** | 15/16 of a stand-in a record | Local, in one step of one primary | One shard |

Only the last was built. A stand-in is a SOURCE item: the record's id and subjects, with a local number. Lineage is then
a set of local numbers, and the door and the gate treat a source exactly like a record.

## What it costs

One primary builds all of a tenant's summaries, and one shard holds a stand-in for each summarised record. For the largest
tenants that is the first limit to be met; [scale.md](scale.md) has the measurements.

## Making the first shard do less

On 45 machines, 22,000 summaries of 200 parents took 453 s. In a local profile the first shard's primary spent its time on
parents, one at a time: it decoded each whole record, compared it with a stand-in that it already had, and averaged its
vectors. Each build also waited for its own round trip to every shard, four at once.

- The first shard now sends the versions that it knows, and hears only of records that differ.
- Up to 32 builds share one call to each shard. That shard averages the vectors and sends only the words that are needed.
- Heads are looked up in bulk. Fetching ahead took a look-up from 219 to 138 ns among 3 million heads.

`python benchmarks/summaries.py --shards 16`: 600,000 chunks of 64 dimensions on three nodes of one busy 32-core machine.
The ranges are over three runs of 0.1.0 and two after the change. The rebuild has only two of 0.1.0: in the third, the
benchmark stopped its clock before the jobs were counted, which has been fixed.

| For each summary of 200 parents | 0.1.0, a second | After | 0.1.0, ms of the first shard's CPU | After |
| --- | --- | --- | --- | --- |
| Post, parents never summarised | 196 to 240 | 387 to 419 | 3.9 to 5.0 | 2.0 to 2.1 |
| Post, parents known | 351 to 364 | 1,599 to 1,946 | 2.7 to 2.8 | 0.5 to 0.6 |
| Post and build | 110 to 119 | 519 to 552 | 8.1 to 9.0 | 1.8 to 1.9 |
| Purge and rebuild | 149 to 169 | 472 to 573 | 5.7 to 6.1 | 1.5 to 1.8 |

The second column of each pair includes heads in native rows, which came at the same time. On one shard, with 300,000
chunks, posting and building went from 325 to 384 a second. No run on many machines has measured the change.

What is left is flat. A parent's first summary costs the storing of its stand-in, about 9 µs. Two more steps were not built:

| Step | Why not |
| --- | --- |
| Trust a stand-in without asking | After a restore a record can be lost and written again with other subjects, and its old stand-in would not know them |
| Gather and summarise in another process | Those parts are about a fifth of what remains in the profile |

## Whose erasures hold a rebuild

Any tenant's erasure held all of a primary's rebuilds, so a trickle elsewhere kept every summary away for two minutes. A
tenant's rebuilds now also start when its own erasures have paused. The pause was chosen by counting, on the reference
workload with 8,000 erasures in 60 s, how often each summary would be rebuilt: 5.0 times for 1 s, 1.4 for 10 s, 1.12 for
20 s and **1.04 for 30 s**.

## A subject that is added later

The record gains the subject on its own shard, and its stand-in must gain it on the first. Either write can be the last
before a crash.

| Option | What a failure between the two leaves | |
| --- | --- | --- |
| The stand-in first | Erasing the subject deletes the record's artifacts, and the record stays. One with no recipe is lost for good. | Version 0.1.0 |
| The record first | Erasing the subject deletes the record, and its summaries stay: a leak. | Not built |
| The stand-in first, and take the subject back after a failure | A backup may apply the tombstone before the retraction comes, and a death cannot be undone. | Not built |
| Keep the whole write beside the record until the first shard has it | A new kind of item for the door, the verification, moves and snapshots | Not built |
| **A link in the control log, then the record, then the stand-in** | Nothing: the log orders the addition and the erasure, and every replica reads it. | Built |

An erasure that finds a link pending strikes the record on every shard, whether or not the write got that far; the writer
then answers `stored`, since it came first. Otherwise the first shard asks the record's shard for its subjects, and removes
the link. Stand-ins therefore never hold a subject that their record lacks, and nothing is ever taken back.

Three details came from reading the failure model:

- The record's shard gives the record a stamp of the current term when it answers. A failed write may lie on one former
  member, and a merge after further losses could otherwise bring its subject back when the link has gone.
- A link names the position that its writer had seen. A proposal can be appended twice, and the second would be pending
  after the caller had its answer.
- A snapshot settles a tenant's links before it saves the first shard.

The simulation added a fourth. A link that was planned before the tenant's latest erasure may name a subject that is erased
already, and a repeat of that erasure struck the record. Such a link now only watches its subjects, and the writer makes it
again, at the cost of one more entry ([review.md](review.md)).

The price is two log entries for each call that adds subjects to records outside a first shard, and about 50 bytes of
cluster state for ever for each record that was struck. Other writes pay nothing.

Wrong guesses: that the first order's worst case was only a needless rebuild; and that a struck write could be called
`stored` on the strength of the log alone, which the simulation's check of disks refused (seeds 31 and 67).
