# Rebuilding first, and overwriting in turns

## The problem

The reference burst cost the stores about 280 of its 430 CPU-seconds. A profile by step, at half the size, showed no waste in how often slices
are purged. The waste was elsewhere:

- Each summary was stored twice on each replica, as a stub and then whole.
- Its names were searched for people eight times or more.
- All replicas overwrote their files at once.
- Each erasure was hidden and counted alone, on cold caches, where a call of numpy takes 5 to 10 µs.

## What was built

The figures are the stores' CPU-seconds above calm at half the size (1 million chunks, 4,000 erasures), on six shared cores. They are of the
first drafts. Unchanged steps differed by up to a fifth between runs.

| Change | By itself |
| --- | --- |
| Remember for whom a summary's names could stand, as digests (`engine/namesakes.py`) | Stubs of summaries 9.8 → 5.7 |
| A node's large overwrites take turns (`base/disk_turns.py`) | Overwriting 8.2 → 4.5 |
| Let quick workers rebuild before the purge (`erasure/rebuilds_first.py`) | Stubs of summaries 9.8 → 0, and counting 5.8 → 3.5 |
| Short loops of the catalog in C (`engine/native/catalog.c`), hiding and counting from rows, no `Fates` for a plain rebuild | With the first change: the stores 90 → 66. The C was not timed alone |
| All together | The stores 90 → 57. The median summary is back after 32 s, in place of 46 to 56 |

**Rebuilding first needs the turns.** Without them all replicas begin to overwrite in the same second, and three of five runs collapsed:
overwriting took 15 to 30 CPU-seconds, and the last certificate came after 78 to 166 s in place of about 50.

[An earlier entry](cheap-purges.md) rejected the wait, since a real worker is too slow. That still holds, so a replica stops waiting after 5 s
without progress, or once the rate says that the workers would need over two minutes. A lone erasure never waits.

The finished commits were to be timed again one by one, at an eighth of the size. The machine's load was 160 to 260 on 32 cores, and untouched steps
differed by a third, so that was given up. One pair is usable, since both ran at once: remembering the names took a summary's stubs from 3.1 to 2.1 CPU-seconds.

## The turns

| Option | |
| --- | --- |
| A blocking `flock` in the writing thread | The first draft. A frozen store held up every other's purge until it was killed, and waiting threads filled the pool that writes sync in |
| A time limit for each waiter | Not built. Every call would pay it again, and under a long queue all would give up together |
| **Poll the lock every 4 ms, from one thread a process, while the folder's time says that it was taken in the last second** | Built. All pass a frozen holder once that second is over |

Sixteen processes each overwrote 1,024 scattered frames of 6.5 KB and synced, while another synced a page every 3 ms, as etcd does. Three runs on a busy machine:

| | CPU-s | The neighbour's sync, median, ms | Its slowest, ms |
| --- | --- | --- | --- |
| Side by side | 0.20; 0.46; 0.37 | 13; 10; 3 | 55; 46; 15 |
| In turns | 0.27; 0.26; 0.24 | 1; 2; 3 | 12; 20; 8 |
| In turns of half the size | 0.31; 0.33; 0.35 | 1; 2; 2 | 5; 17; 8 |

So a call is now bounded by the pages that it writes, at 4 MB, and no longer by its places: 1,024 of the help desk's records are 16 MB.
[The scheduler](scheduler.md) spaces the calls.

## The C

The loops are built-in functions of the stable ABI, since a call through cffi gives up the interpreter's lock, and getting that back costs more than they do.
A review found that they took their buffers before counting the arguments, ignored errors in integers, and assumed aligned arrays. None of the callers met those.
The decoder of lineages reads bytes from other nodes, so it checks its own header and is fuzzed. All run under the sanitizers.
