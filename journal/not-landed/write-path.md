# What a write costs

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

Figures are CPU time from `python benchmarks/writes.py --set stores=4`: three nodes on four cores of a 32-core virtual
machine that other work kept at a load of 20 to 120. Only figures from one sitting can be compared.

## The problem

A chunk written in bulk cost 81 µs on all three nodes, 67 of them in the stores. No function had a tenth of the profile.
Each replica decoded about 25 objects for a record, tokenised and coded it, and walked it six times. By arithmetic, the busiest
shard's primary then needed a whole core at the measured ingest rate, so its cost sets that rate.

## What was tried

| Step | Stores, µs a chunk at 64 dimensions | Kept? |
| --- | --- | --- |
| Before | 67 | |
| The server parses once, and each item carries its codes, words and tags. The catalog had lost its C by then | 75 | Yes, for updates and small calls |
| **Shipments:** the server packs new records as a replica stores and indexes them | 50 | Yes |
| Larger thresholds for glibc's `mmap` and trimming | No gain at 384 dimensions, in two pairs | No |

Wrong guess: that parsing was the cost. It was the objects. A shipment (`engine/shipments.py`) is a few byte strings: blocks
ready to seal, with room for their seqnos, and the index's columns. A replica writes the seqnos in, seals each block under its
own key, and enters the heads as a column.

It decides nothing. A known key, a tombstone, a logged subject or another term's version makes the primary or a backup unpack
it, at 4 µs a record at 64 dimensions and 10 at 384, and go on with items. So every rule is still in one place, and a bulk
update pays for packing and unpacking. The seeded simulation ships single records in some schedules.

The server's search for repeated JSON keys took as long as decoding: 7 µs a record, and 14 at 384 dimensions. It now counts
the colons that may end a key, and decodes again only if there are more than the request accounts for.

## Results

Three alternating pairs at each size, against the code from before the catalog, the index's writer and the files all changed.

| | 64 dimensions: before | now | 384: before | now |
| --- | --- | --- | --- | --- |
| Bulk, µs a chunk in the stores | 78, 86, 78 | **55, 51, 45** | 150, 147, 131 | **87, 91, 84** |
| In the servers | 12, 14, 12 | 17, 19, 17 | 29, 29, 25 | 35, 35, 33 |
| In all processes | 100, 108, 98 | 79, 77, 67 | 196, 192, 167 | 135, 137, 128 |
| 2,000 chunks a second in calls of ten records, cores over idle | 0.55, 0.51, 0.56 | **0.68, 0.79, 0.72** | 0.67, 0.64, 0.63 | **0.87, 0.87, 0.88** |

Of a store's bulk time at 384 dimensions, Linux now takes 35% (new pages for the page cache and the index, and sockets), the
index's C 17%, the interpreter 17% and copying 7%. What is left to win in Python is small.

## Small calls have become dearer

The aim was 0.3 core. With caches emptied between calls, ten records at 384 dimensions cost a replica 2.3 ms and its sync 0.8:

| | µs |
| --- | --- |
| The index, whose loops for writing moved from C to numpy | 1,250 |
| Blocks, index frames and slots, sealed and written | 900 |
| The catalog | 130 |

- As a shipment they cost 3.0 ms, since each call of numpy meets cold caches too. So fewer than 24 records go as items.
- A hand-over to a thread and back cost 300 to 340 µs through an executor, and 90 to 150 through `base/threads.py`. An append
  with its sync is 390 more. Into a file that was written beforehand it would be 240 to 290, but a segment's size says where it ends.
- Grouping across tenants was left as it was: whatever waits shares one message, and the syncs run side by side. At the reference
  rate each of eight shards gets six calls a second, so a wait of 60 ms would give about three in ten calls a companion, in another file. One
  sync for all tenants needs a log of content, which replication.md rejects.

## What stalled writes in a burst

`efface bench --dim 384 --chunks 400000 --tenants 100 --rate 600 --write-rate 2000 --erasures 1600 --burst-s 25`, with every
process on four cores, and with each sync, each call and each long turn of a loop timed.

| | Write p99 | Longest wait for a slice's sync |
| --- | --- | --- |
| Before | 1,658 ms | 2,255 ms, when no sync itself took over 650 |
| Syncs exclude each other by file, and background work never rests with the slice's lock | 477 ms | 270 ms |

The purge overwrote, synced up to four files and took its rests while it held the lock that every write's sync needs.

The longest turns were then steps of rebuilds and snapshots, of 25 to 55 ms. A write needs about ten turns. So background work now
gives way while a small write is under way in its process, for 50 ms at a time and a quarter of the time at most
(`Pace.giving_way`). What that gives by itself was not measured. With both, a full run at 64 dimensions on the quiet
machine had a write p99 of 57 ms, from 93 to 579, and took in 237,000 chunks a second, from about 190,000.
