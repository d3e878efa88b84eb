# Index frames: starting and copying a shard without parsing it

All figures are from a shared virtual machine whose load average was 20 to 70 on 32 cores, where the same code varied by up to two
times within minutes. A record is 4 chunks of 384 dimensions. No full shard was run, so its figures are extrapolated.

## The problem

A full shard took 294 s to start and 445 s to copy ([big-shard.md](big-shard.md)). A start read 30 GB, made a Python object of each
chunk, found its words and mentions, coded its vector, and trained the lists again. Keeping the index itself on disk would have
been a second copy of everyone, with centroids in it, to purge and to verify.

So each record keeps what the index takes of it: codes, words, tags, locators, and the numbers of its lists. The format is in
[docs/formats.md](../docs/internals/formats.md#index-frame). Commit 9481f4a first built this, on an index that did not land. It started a
full shard in 48, 52 and 70 s, and copied 4 million chunks in 68 and 79 s.

## Where a frame lies

Only the last of these was built.

| Place | Why not |
| --- | --- |
| A block of the content | Shredding needs no change, but a cold start still reads all 30 GB. New list numbers would dirty half of all pages |
| A file beside the segment | A purge needs another sync for each segment, and no slot names the file's ranges |
| A trailer that is written once the segment is closed | Each record is parsed twice, and the open segment is up to half of a small slice |
| One pack of frames after each write's content | Records that come one at a time would scatter the packs over the whole file |
| **A region between the table and the content, claimed by one more slot** | One file and one sync. Verification already demands that every unclaimed byte is zero |

- **Frames hold words, not their hashes,** since each node hashes with a secret seed of its own.
- **They begin at 64 dimensions.** With frames at every width, eight tests of compaction and full disks failed, since the files of long
  texts with narrow vectors had doubled.
- **Each frame names its parser.** A test holds a checksum of what the parser makes, so a change cannot go unnumbered.
- **Only an orderly segment is judged as arrays.** Anything that a crash or damage has touched goes through the old recovery, item by
  item, so the rules for damage were not written a second time.
- **A frame is zeroed in the same call as its slot.** A power loss can then leave a living record without its frame, which costs
  nothing. No list of ranges has to outlive a cancelled purge.

## Damage

A start no longer opens the content, so it no longer finds rot there before the replica opens. The replica reads and checks all of it
right afterwards, and closes if a block is bad. One that is suspect, incomplete or loading again after a failure reads everything first,
as before. So damage is found some seconds or minutes later than it was. In that time a search that meets a rotten chunk goes to another
replica. If no replica can read the chunk, the search fails or is marked `partial`.

Fourteen older tests fail if narrow vectors get frames too, and each does so through its set-up:

| Tests | Cause | With that put right |
| --- | --- | --- |
| Six of damaged replicas | They damage the middle of the file, which is now unused room for frames | Five pass. The sixth waits for `unmerged`, which is not reached when the replicas open before they find the damage. Its outcome was right in six orders of events |
| Eight of compaction and full disks | They assume sizes, but a frame repeats a long text's words, and the simulated disk counts holes as used | All pass with half the text, on a disk that has holes |

## The start

`python benchmarks/start.py FOLDER start --chunks 1000000`, old and new alternately:

| | Before | Now |
| --- | --- | --- |
| Seconds: warm, warm, and after the files were dropped from the page cache | 20.1, 21.9, 26.1 | 2.3, 1.8, 2.2 |
| CPU-seconds afterwards: to check the content; to cache it too; to calibrate | | 3.1; 10.1; 1.7 |
| Bytes a chunk on disk | 1,765 | 2,022 |
| µs to store a record in calls of 64, parsing included | 81 and 89 | 110 and 116 |

In proportion, a full shard takes 30 to 38 s. The host's own cache may have served the cold run.

| Step | Seconds after it |
| --- | --- |
| Frames and list numbers | 7.2 to 8.2 |
| The search rule is kept in the headers, and calibrated again in the background | 3.0 of CPU, in one profiled run |
| Runs are sorted on threads, and a step takes twice as many chunks | 1.9 to 2.7 |

The wrong guess was that the loop was all that remained. It took 2.3 s, and the rehearsal on its thread took 4.5. Now a quarter of the
loop's time goes to opening and decoding frames, and the rest is spread thinly.

**Narrow slices start a little slower than they did.** One of 100 records takes 6.1 to 6.4 ms for 5.7 to 5.8, and one of three
records 0.6 to 0.8 ms for 0.45. No single cause shows; the table in Python is one. With frames, 100 records take 3 to 4 ms for 7 to 8.

**A replica that parses a small write pays more for it:** about 115 µs a record for 90, in calls of ten. Storing the frame is 14 of that.

## The copy

A new replica gets *parcels*: 4 MB of records as they lie in the sender's files, opened but not decoded. It seals each block under its
own key, and enters the records as a start does. A parcel skips whatever the receiver has, or its door would stop, or is damaged. The
usual comparison follows and sends the rest, so parcels need no rule of their own to be right. They go in the stream of changes, so that
the primary can tell when no erased content is still on its way.

`experiments/benchmarks/restart_and_copy.py` copied a million chunks in 22.7 s, the new node's own start included, where item by item took about 48.
That was one run, before the receiver sorted its rows on a thread. **The aim of 90 s for a full shard is missed:** the receiver's loop
needs about 40 µs a record, which makes at least 170 s. A third of that is sealing and a sixth is writing to the files, and both wait for memory.

Two changes gained nothing that could be measured, and were taken out: leaving the blocks in the message as views, and keeping
64 MB of free pages in the allocator. Sending list numbers would spare the training, but no purge can run while lists are being restored.

## Memory

glibc gave each thread a heap of its own, and the index's allocator kept freed pages. Nodes now use one heap, and give both back after
they have grown. A slice of a million chunks takes 273 bytes a chunk after it is filled, where it took 297 to 343. A whole node
with 600,000 chunks took 355 after loading, 337 after a restart and 264 as a new copy; at that size its other processes' growth counts for much.

**The aim of 200 is missed.** The index uses 226, of which codes are 101 and rows 35, and most of the rest is postings. The catalog takes 20.
It needs postings on disk, or a key for each record in place of one for each row together with smaller postings. Neither was built.

## Not built

[A later entry](columns-at-a-start.md) has what came next for starts and copies.

- Vectors stay 32-bit on disk, since a stored vector must read back unchanged.
- Packed snapshots. Exporting a record takes 23 µs to read it, 5 to encode and decode it, and 8.5 to pack it. So packing alone would
  save about a fifth, and reading in parcels is what would count.
- Frames for records that wait for vectors, and for artifacts.
