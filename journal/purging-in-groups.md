# Purging small slices in groups

## The problem

On the help desk, and at 50,000 tenants, most erasures are alone in their tenant. [The cuts for large bursts](purging-in-turns.md) gained nothing there.
A slice cost about 5 ms on each replica to lose ten records: 1.2 for its stubs and the rest on the loop, 0.75 to overwrite, 0.85 for the index,
1.8 to verify, and three calls of a thread. The snapshots made four calls to a replica for each tenant.

The roofline is about 0.6 ms: three syncs of 0.12 ms, 0.1 to write and read back 100 KB, and 0.1 to rewrite one run of postings.

## What was built

Up to 32 slices of a replica go through each step together (`engine/groups.py`).

- Their records' stubs are decided, sealed and packed as one set of columns, with one look at the tombstones.
- They go through the rounds of overwriting in shared calls. A call writes to all files, and then syncs them all.
- The verifier's scans and its own syncs share calls. It still reads each slice's files afresh, and is given nothing of the purge.
- A failure belongs to the slice that met it. A slice that is busy, large, or waiting for a commit goes alone, so that it keeps no other's lock.
- The snapshots ask a replica once for all of a shard's tenants.

`python benchmarks/small_slices.py`, in µs a slice. These are six rounds of each, side by side on a busy machine:

| | Purge | Verify |
| --- | --- | --- |
| `--group 1` | 1,909 to 2,670 | 1,514 to 2,027 |
| Groups of 32 | 973 to 1,160 | 819 to 957 |

On real nodes, 800 erasures of the help desk reached 433 tenants, which makes 1,299 purges of a slice. CPU-seconds of all stores, one run each:

| | Before | In groups, on a machine where untouched steps were 15% dearer |
| --- | --- | --- |
| Stubs | 0.88 | 0.35 |
| The rest of the purge and the verification on the loop | 1.26 | 0.80 |
| Overwriting | 0.98 | 0.96 |
| Scanning the files | 1.46, without its syncs | 1.56, with them |
| The index | 1.40 | 1.36 |
| Calls of a thread, for anything | 4,278 | 655 |

## The sweep cost more than the purge

A burst leaves many small tenants over half dead. The next sweep compacted 563 of those slices, one by one: it parsed and indexed all their records again,
for 2.4 to 2.8 CPU-seconds on the loop, and then purged each. While the disk is roomy, a slice now keeps up to 1 MiB of zeros. That is at most 3 GB on a machine
with 3,000 slices. The sweep's purges go in groups too.

The first rule called a disk roomy if a tenth was free. On a small disk that is inside the reserve, and writes were refused for want of the room that a compaction would have made.

## Wrong guesses

- **Cold caches seemed to be most of a scan's cost,** since a thread came to each from a sleep. In a group it gained only about a quarter on real nodes. It is 120 calls of numpy on a hundred slots.
- A seventh of a first scan was reading the hole that is kept for index frames. It now skips that. The gain was within the noise.
- Small runs hid the rest of that. At full size, where a hot tenant fills some of the room during the purge, two fifths of the scans' time with the interpreter's lock was in the function that reads a table,
  probably to strip the zeros off megabytes of that room. It now strips one block. This was not timed again at full size.

## Not built

| Option | Why not |
| --- | --- |
| One sync for all files: `syncfs`, or `sync_file_range` and one flush | The first flushes all that others have written too. The second is not durable on a file system that copies on write |
| Leave the purge's last sync to the verifier | It saves only an empty sync, and a sweep has no verifier |
| A task for each slice, meeting at a barrier | Each task takes a turn of the scheduler for every step, and a slice that waits for a commit needs a timer |

## What stands in the way

A slice still costs 2 to 4 ms. The scan of the files and the index's purge are each about a third of that, and both are Python and numpy on tiny arrays,
with no line above a tenth. The next step is one table of slots for a whole group, with a column that names the file. That rewrites the verifier, whose notes are by file.

## A very large person

Other tenants' writes had come to wait 1.5 s again beside a person with 500,000 records. Few steps were long. But previews, hiding and counting each took a step of
10 to 25 ms in every turn of the loop, and a write needs dozens of turns on three nodes. They now give way to small writes, as bulk writes do. The one long step listed
her keys, in 230 ms for 300,000; those now stay packed. The slowest write of a neighbour, in one run each:

| | Preview | A page of lineage | Erasure |
| --- | --- | --- | --- |
| Before | 844 ms | 1,492 ms | 1,001 ms |
| After | 132 ms | 493 ms | 237 ms |

Her count still has one step of about 165 ms for 300,000 records.
