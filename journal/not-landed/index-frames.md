# Index frames: starting and copying a shard without its vectors

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

Figures are from a shared virtual machine whose load average was 15 to 80 on 32 cores. The same code varied by two times
within minutes, and the first touch of a fresh page cost about 3 s a gigabyte. A record is 4 chunks of 384 dimensions.

## The problem

A full shard took 294 s to start and 445 s to copy (big-shard.md). A start read 30 GB, made a Python object
of each chunk, rotated and coded each vector, and trained its lists again. Keeping the index itself on disk would have
been a second copy of everyone, with centroids in it, to purge and to verify.

So each record keeps what the index takes of it: codes, words, tags, locators, and the numbers of its lists. The
format is in docs/formats.md.

## Where a frame lies

These were reasoned about, and only the last was built.

| Place | Why not |
| --- | --- |
| The first block of the content | Shredding needs no change. But a cold start still reads all 30 GB, and this disk gave 0.45 to 2.3 GB/s |
| A file beside the segment | Another sync for each segment that a purge touches, and no slot names its ranges |
| A file that is written once the segment is closed | Every replica reads and codes each vector a second time |
| A file of list numbers for each segment | It needs a purge and a verification of its own |
| **A region between the table and the content, claimed by one more slot** | One file and one sync. Verification already demands that every unclaimed byte is zero |

The list numbers lie inside the record's own range, so no new code removes them or looks for them. The price is that
a training is followed by rewriting each index region, a tenth of the slice. That runs in the background, and again whenever
a 64th of the segments lack their numbers. Each block of numbers names its training, so a crash half way mixes nothing: the
start takes the training with the most rows, and sorts the others as new.

**Words, not their hashes.** A word takes 7 bytes here and its hash 8. Hashing them at a start is 0.1 us a chunk. With hashes
on disk the seed would have been fixed or shared, where each node now has a secret one.

**Only from 128 dimensions.** At 64, a frame and its slot would add 46% to a record, and at 384 they add 14%: 2,016 bytes a
chunk for 1,761. Narrow slices start from their content, as before. Long texts pay more, since their words are stored twice.

**A start no longer opens the content,** so it no longer finds rot there. Filling the row cache does, as do the audit and any
read. The first version then loaded the slice again in the same way, found nothing wrong, and never repaired it. No
simulated schedule showed that; it was found by reading. A load after a failure now opens everything. A bad index frame costs nothing: the record is read from its content and stored again.

## The start

`benchmarks/start.py` has one slice and no summaries. `benchmarks/restart_and_copy.py` has a real node.

| | Before | Now |
| --- | --- | --- |
| One slice of 16.7 million chunks, three runs | 294 s, on a node and a quieter machine | 48, 52 and 70 s; 60 to 90 s of CPU |
| A node with 4 million, warm and cold, with its own start and 5,000 summaries | | 20 s and 20 s, at a load average of 60 |
| A node with 4 million of 16 dimensions, which have no frames | not measured | 46 s |
| One slice of 600,000 of 16 dimensions, side by side | 4.2 to 5.3 s | 6.9 to 7.2 s; 5.7 to 6.7 once its heads were entered as columns |

**The aim of 25 s was missed,** and no run had a quiet machine. In the run of 52 s the loop worked for 37: opening and
decoding frames 13, rows and postings 9, the catalog 4, judging tables 3, the door 2 and the first pass 1.5. The
rehearsal that follows took 3 to 8 s, most of it for the pilots that scan everything.

- **Two passes over the index regions.** The first only counts the rows of each list, so the second can put each code where
  it will stay. Codes are scattered whole, two cache lines each, and their blocks are transposed at the end.
  Writing a lane directly would touch 25 lines.
- **The first version took 4.3 s for a million chunks, where the old code took 16.4.** A fifth of that was the first touch
  of huge pages, and a ninth sorting postings. Both moved to threads, which hold no lock of Python's meanwhile.
- **Opening the frames is the largest part that is left:** 1.1 to 1.8 us a call for 950 bytes, of which the cipher itself is a
  fifth. One key stream for a whole region would avoid the calls, but it would need a home-made check, and was not tried.
- **Holes.** A run's block was taken for the most terms that it could have, and the rest handed back. That left a hole after
  each run, too narrow for the next: 347 bytes a chunk for 239 in use. Large runs now count their terms first.
- **glibc kept 100 MB** at the top of its threads' heaps, where `malloc_trim` does not reach. Nodes now use one heap.

## The copy

A new replica gets *parcels*: 2 MB of records as they lie in the sender's files, opened but not decoded. It seals each
block under its own key, and enters the records as a start does. A parcel skips whatever the receiver has, or its door would
stop, or is damaged. The usual comparison follows and sends the rest, so parcels need no rule of their own to be right.

- They go in the stream of changes. Calls beside it would overlap better, but the primary could then not tell that no erased
  content is still on its way.
- A parcel is synced while the next one comes. The comparison's first call syncs all.
- List numbers are not sent. The receiver is told its final size, and trains on threads while it receives.

Between two nodes that shared four cores, at a load average of 35 to 80, 4 million chunks (8 GB) took 68 and 79 s in parcels.
Item by item they went at 40 MB/s, which is 200 s. That was measured by accident: parcels were at first only for a member
that was joining, and the test had deleted the files of one that was trusted. A full shard would take about 290 s on that
machine, so **the aim of 90 s was missed.** It was not run, for want of disk.

The receiver's loop is the limit, at 55 us a record. Without a network, 21 were `pwrite` into fresh pages, 9 sealing five
blocks, 8 the catalog and the index, and 3 decoding. Parcels were 4 MB in these runs. They are now 2, since writes wait
behind them.

## Rows that are not in memory

A search read, opened, scored and rendered its rows one by one, after it had left its batch. It now reads them in two
rounds, scores each round in one call, and renders only the winners. A batch reads with `RWF_NOWAIT`, so it never waits for
a disk; a miss starts the read, and sends the search to take its turn alone.

In a tenant of 800,000 to a million chunks, a search took 640 to 880 us before and 485 to 530 after, against 75 with its
rows cached. Filling the cache takes 11 us a chunk.

**The aim was a third more than with rows cached, and it is far off.** For each row, `preadv` took 2.7 us, opening
1.2, and rotating and scoring about 1.3. A mapped file took 0.6 in place of 2.7, and was again not taken
(storage.md). Even so, some 27 rows would cost more than the whole search does from memory.

What makes up for it is the cache. Rows used to stay in memory in the order of their writing, and an evicted one never
came back. Spare memory now goes to the slices with the most searches for each row. Searches are counted by sampling one
of each batch, in the arena's header, since a count in a slice's own entry could land in memory that was just wiped.

## Memory

| Bytes a chunk, with nothing cached | Before | Now | Aim |
| --- | --- | --- | --- |
| One slice of 16.7 million x 384: filled; started | 626; 457 to 506, on a node | 271; 255 | 210 |
| The index with every row cached, at 384 | 1,255 | 815, and the catalog's 22 | 850 |
| A node with 6 million x 16 and no words: loaded; restarted | 162 | 130; 108 | 100 |
| The same on disk | 127 | 123 | 127 |

Nearly all of the gain is memory that was held and unused, or came with two-bit codes and 8-bit rows. Of the
255, the index uses 233. By their sizes, codes are 101, rows with their keys 35 and documents 8, which leaves 89 for
postings and dictionaries. **210 was missed.** It needs all of these, and none was built:

| Change | Would save | Costs |
| --- | --- | --- |
| Postings of 3 bytes | about 16 | Counts and lengths in one byte, which changes scores |
| A key for each record, not each row | about 11 | An item's rows must lie together |
| Runs of 65,000 documents | about 9 | Four times the rewriting for one person |
| No tie in a document | 4 | A cache miss for each candidate |

- The allocator kept freed huge pages, and holes narrower than one. A background step now gives back the first, and once the
  budget is spent the second too: 209 bytes became 171 for 168 in use, in a million chunks of 64 dimensions.
- A process's `Pss_Shmem` showed 745 MB of an index whose file held 910. Count the file's blocks.

## Adding to the index

`benchmarks/adds.py`, microseconds a record of 64 dimensions, upkeep included, at 1, 10 and 250 records a call:

| | 1 | 10 | 250 |
| --- | --- | --- | --- |
| The first engine, in C | 62 | 27 | 24 to 28 |
| A replica that is given the inputs, with rows written by C | 75 | 30 | 32 |
| The same with rows and runs written by numpy, to keep the C under 1,200 lines | 206 | 66 | 34 |

At 384 dimensions the second row was 74, 36 and 34 against 65, 52 and 58, so sharing inputs saves a replica a third. **Small
adds were meant to get cheaper, and cost 2.5 to 3.3 times the first engine's.** The fixed cost is about 170 us a call, spread
over some dozens of numpy calls. Joining the payloads in Python in place of copying spans changed nothing. The reference
workload makes few enough calls that this is estimated at about 1% of its CPU.
