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

Only the last was built, and nightly summaries have [since left it](#nightly-summaries-beside-their-records). A stand-in is a SOURCE item: the record's id and subjects, with a local number. Lineage is then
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

## Nightly summaries beside their records

A nightly summary's parents all lie on one shard, yet the first shard built it and kept a remote record for each. For a tenant of 200
million chunks that is about 5 GB in one process. These options were weighed on paper.

| Option | Verdict |
| --- | --- |
| Any artifact lies beside its parents, with a pointer on the first shard (built at 9481f4a) | Every post and get needs both shards, and two bugs came from shards that pointed at each other. A client's summary nearly always has parents on several shards, so it gains nothing. |
| **The shard is read from the id, `nightly/3/...`** | Chosen. It needs no pointer, and the first shard does not grow at all. |

Two things can take such a summary away from its parents.

**A spread moves some of its records.** Keys are hashes, so it moves some of every summary's.

| Option | Verdict |
| --- | --- |
| Gather the summaries on the first shard, as at 9481f4a | A tenant that grows would end with all of them there again. |
| Cut the summaries anew on each shard | Every summary is built again, and a real build is a call to a model. |
| **The shard keeps a remote record, as the first shard does** | Chosen. The log's state remembers which ranges each shard has had, and `spread/citers.py` tells those shards of new subjects, edits and deletions. |

A note in the record itself would name fewer shards, but a loss could take the note and leave the summary. The price is that a write which adds
a subject to a moved record waits for its former shards too, and that each moved record leaves 100 bytes behind. Snapshots need no new
order: every subject that a record gains is logged, and a restore gives it back to the remote records too.

**A client cites, replaces or deletes it.** It is then handed over to the first shard (`spread/handover.py`), so the checks for stale
parents and cycles stay in one step of one primary. 9481f4a froze the artifact meanwhile. We do not, because only rebuilds
change it, and the first shard can tell from the parents' versions that one is due. But two shards might then give one version to two contents,
and a child could cite the wrong lineage. So the home gives odd versions, and the first shard even ones.

`python benchmarks/summaries.py --nightly --shards 8 --chunks 600000` gave these figures, in one run each. Its 24 store processes shared two
busy cores, so the rate says little. The busiest process bounds what more machines could do.

| | Summaries a second | ms of the busiest process for each | Lineage in memory; on disk, bytes a chunk |
| --- | --- | --- | --- |
| All on the first shard | 18 | 19.7 | 24.7; 35.8 |
| Beside their records | 63 | 1.8 | 6.8; 6.0 |

This does not help a summary that a client posts, or a second level over the nightly ones. Those still cost the first shard a remote
record for each parent elsewhere, which is 35 to 40 bytes a chunk on 16 shards. A remote record's key and one subject are 8 bytes a chunk by themselves,
so no slimmer form of it would reach 12.

## Why an erasure still visits every shard

We wanted an erasure to work only on the shards that hold something of it, and did not build that. In the simulation, under a profiler, a lone
erasure of one record took 1.2 s of CPU on 24 shards and 0.46 s on one. A shard that holds nothing of it rewrites nothing. But each of its replicas
makes four calls, logs a count and scans its changed files, and each shard's snapshots are searched. The replicas' purge and verification were a
sixth of the total, and no other part stood out.

| Option | Verdict |
| --- | --- |
| Skip the shards whose catalog has no such subject | The catalog is what the purge goes by, so verification would no longer be independent of it. A snapshot may also hold a record that the shard has lost or given away. |
| Log which shards each subject has | Every write of a new person would wait for the log, and a person's dozen records are hashed to 8 of 12 shards anyway. |
| Send one call for all of a node's shards | It keeps every promise, and is the next step. It helps only lone erasures, since a burst shares each pass. |
