# Subjects and erased ids after a restore

## The problem

The log named people, and only replicas knew their records. After a restore, a record that had gained an erased subject
was served for good, and 20 of 20 writes that had been refused were stored when they were sent again.
`models/subjects.py` shows what must be logged: all of a record's subjects when a write lists other ones, and the ids
that each erasure reached.

## Before the write, or after it

After it, the log would hold only facts. But a read could show the subject first, and a repeat could not tell whether
its first try had been logged, so every updated record with two subjects would wait for the bundle.

Before it, the log also holds changes that were then refused, and must not erase a bystander by them. So the door heeds
logged subjects only for shards that were loaded from a snapshot since. It adds them to the record's head, and the purge,
verification and the preview need to know nothing of it. A cluster that has lost nothing looks nothing up at the door.

The price: the log pairs those records' digests with their subjects' for ever, which `docs/proof.md` says.

## A write that is logged and then refused

`efface chaos` lost a bystander's record at a restore. A write had logged a new subject, whose erasure came while the write
waited for the bundle, so it got `has_erased_subject`. The restore then counted the subject as added. A `conflict` did the
same in the simulation, and so did a refusal of a repeat whose first try had got a 503.

A refusal now first retracts the logged subjects that its record lacks, and waits for the bundle. Answering `unavailable`
would only have passed the refusal to the client's next try. Retracting only the erased subject would have left the
write's other new ones. A wrong retraction would be a leak, so three rules guard it: none while another write is adding
that subject; a write logs a subject again if a retraction may be on its way, which makes that one void; and nothing is
retracted that was logged before a loss. `models/subjects.py` got the rule after the code, without late commands or
failovers; `test_refused_subjects.py` has those races. Reading found three gaps that need several faults at once, none reproduced: a fork's rescue keeps a logged
subject and drops its retraction; a first write is not logged again under a retraction in flight; and an unacknowledged write can be adopted after its
subject was retracted.

## A note that outlives its ticket

A tenant's first shard is saved last, so a snapshot may hold a note and not its ticket. The ticket then comes again as a
new record, which tells the first shard nothing. Its primary now asks that shard which new records it knows. That is a
round trip for each batch with new records, for spread tenants in a restored cluster, for ever. A survey after the
restore could end it, but needs its own command and state. The cost has not been measured.

## The ids that a burst reaches

They take 1.5 MB of log for 96,000 records. Indexing them was the trouble, as `experiments/benchmarks/blocked.py` showed:

| | `blocked` p99, ms |
| --- | --- |
| Not logged at all | 48 |
| Indexed with their entry, 2,048 at a time | 92 and 144 |
| Indexed in the background, 256 every 10 ms | 146 and 165 |
| **Indexed only outside bursts, and one shard's entry at a time** | 61 and 61 |

The first guess was the bundle's fsyncs, but no swap took over 22 ms. An insert of 2,048 random keys took 10 to 30 ms,
and eight shards' entries were appended as one. Small steps made it worse, probably because each commit rewrites as
many pages as it has keys. They also logged a megabyte of ids twice, since the primary had asked the index what was
logged. It now goes by the tombstones' positions.
