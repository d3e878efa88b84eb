# Revisions, patches and deletions

## The problem

A help desk that mirrored its tickets into efface could not delete one, and a webhook that came late overwrote newer text.
Changing a ticket's status meant sending all of its text again.

## A deletion is an update, and not an erasure

An erasure leaves a tombstone for ever and bars the id. Tickets are deleted by the million, and some come back. So a
deletion stores an empty version of the record, the *marker*, by the ordinary write path.

The marker has to stay alive to lineage. An artifact without a recipe keeps the deleted text, and the person's erasure
must still reach it. It finds that artifact through the marker's subjects and number. Reads, parents and job inputs skip a marker.

| Option | Why not |
| --- | --- |
| Drop the record at once | A late event brings it back, and its artifacts lose their lineage. |
| Store a stub, as an erasure does | A stub's number is dead, so the door would take every artifact of it, and the id could not be written again. |
| A new kind of item | Every test of a kind in moves, snapshots and verification would need a second case. A flag leaves them right. |

A stale write and a patch are both turned into a whole draft before anything else looks at them
(`shard/writes/drafts.py`). The fence, the two halves of a write that adds a person and the keeping of vectors
therefore needed no case for either.

The revision is a field of the body and not of the record's detail. A hit that is read from disk opens only the block of its
chunk, which has no detail. A block's version became a pair where there is a revision, so older segments need no migration.

## Forgetting a marker

Without it, a tenant that expires its tickets grows for ever. `models/markers.py` checks the conditions. Three were missing
from the first wording of the rule: logged subjects outlive the marker, a replica that is away can bring the record back,
and a deletion that lists fewer subjects must not be logged, or no marker would ever go. Building it found four more.

- **A drop must not wait for a purge.** Replication made each drop durable by a purge, which takes the slice's upkeep lock. The audit
  holds that lock for up to a minute, and the shard's commits would have waited. These drops are made durable by the next sweep.
  A crash may therefore bring a marker back. That was first thought harmless, but the id's next record then inherited the old subjects,
  or was refused as stale. So a marker, like a remote record, is first overwritten by one with no id, subjects or revision.
- **A lease can outlive a marker** if `deleted_keep_s` is short. A build now remembers its records' numbers. A new record
  counts as rewritten at the highest forgotten version, so that no embedding of the old text lands in it.
- **The primary's view of the snapshots may lag.** It appends an empty entry to the log before it stamps, and then knows every snapshot that was begun.
- **A record that is written again** would have kept its number, which the nightly job has passed. It gets a new one unless an artifact still names the old one.

## Costs, and what is left

Three nodes shared three cores of a busy machine. One client wrote 5,000 records of two chunks and 384 dimensions, three times over.

| Write | Seconds |
| --- | --- |
| An update | 1.61 to 1.71 |
| A patch of `meta` | 1.18 to 1.26 |
| A deletion | 0.80 to 0.90 |
| A stale write | 0.68 to 0.71 |

`experiments/benchmarks/following.py --shards 6` has a million records of four chunks and 64 dimensions. This is one run on 14 cores. The CPU time lasts until
the stores are idle, so it holds whatever sweeps and stamps fell into it.

| | Records a second | Stores, µs a record | A neighbour's p99, ms |
| --- | --- | --- | --- |
| An update | 5,000 | 534 | 34 |
| A patch of `meta` | 7,200 | 541 | 13 |
| A deletion | 12,100 | 703, and 287 among 20,000 records | 10 |
| `efface export`, with and without vectors | 60,200 and 75,100 | 41 and 36 | 6 |
| `efface expire` | 8,400 | 575 | 7 |

Expiry misses its aim of 20,000. Twice the parts and three times the batches in flight gave 9,500 on half as many records, and were not kept. The stores' profile is flat:
planning on the primary takes 18%, storing on the three replicas 30%, the scan 9%, and calibrating the shrinking indexes 10%.

`experiments/benchmarks/steady_size.py --set stores=1` wrote and expired 200 records a second for an hour, 696,000 in all, with 24,000 alive. The figures are means over about five minutes, in MB on three nodes.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Segments | 435 | 437 | 436 | 443 | 441 | 492 |
| Snapshots | 211 | 247 | 246 | 240 | 213 | 212 |
| The log and other files | 2.0 | 2.4 | 2.7 | 3.0 | 3.3 | 3.7 |
| The stores' memory | 574 | 615 | 617 | 609 | 630 | 643 |
| Other processes' memory, without etcd | 437 | 443 | 442 | 445 | 453 | 459 |

Two more clusters shared its two cores for a part of the last ten minutes. Until then the disks were level, but for 2 MB an hour of small files.
Memory rose by 2% from the twentieth minute to the fiftieth, so a slow growth is not ruled out.

- A marker takes about 150 bytes of memory more than a record's head, and is written twice: once when the record is deleted, and once when it is stamped.
- After a marker is dropped, the next verification of its slice reads all of the slice's slots.
- A patch queues no embedding, but the index still replaces the record's rows, as for any update. A row's postings hold the tags of its `meta`, and
  its payload holds the place of its frame. A search also knows that a hit is current only because its row lives, so a row that outlasted a version could answer
  with the old `meta`. The vectors are an estimated fifth of a patch, and were left.
- A deleted artifact's stub stays for ever, as an erased one's does.
- An artifact whose only other parents are markers counts as rebuilt in a certificate, though it then goes.

## A second look

`efface expire` now scans as many parts as the tenant has shards, from 4 to 16, and a step takes 128 records with no chunks. With `--shards 8 --set stores=4`, one run on a million records
expired 19,800 a second for 425 µs of the stores each, and a neighbour's p99 was 9 ms. The old code was not run with those settings, so a part of the gain may be theirs.
In that run an update cost the stores 973 µs, a patch 710 and a deletion 283.

A second hour at a steady size listed each process's anonymous memory. The stores' rose from 335 to 395 MB while other work starved their cores, and then stayed between 389 and 398 MB for 28 minutes.
The log processes' rose by about 3 MB an hour each, for a cause that was not found, and the small files by 2 MB an hour. In the simulation, `tracemalloc` found nothing of the product that grows with the records.

`experiments/benchmarks/events.py` sent 109,584 late and repeated events to a million records, through three kills and a spread. All 991,947 records that should be left were right.
