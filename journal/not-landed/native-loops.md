# Which loops are C

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

The system is to be Python, with at most 1,200 lines of C that keep no state and allocate nothing. The index had 1,472,
many of them two statements joined by a comma. A first rewrite of the searching side, in plain statements, came to 1,519.

It now has **1,199, as clang-format writes them** with the folder's settings, blanks and comments included. The aim of 600 to 900 was
missed: the searching side alone is over 900, and each further loop that left had a price that showed in a whole run.

## What gave the lines

- **One unit, and no list of declarations.** `build.py` reads them from the definitions.
- **One pool of ranks** serves estimates, true scores, matches and fusion, where there were a heap, a list and two hash tables.
- **One search at a time** (below).
- **The writer went to numpy:** sorting and merging runs, filling and zeroing lanes, hiding and counting rows, and all of
  verification but one loop. Python reads the processor's features from `/proc/cpuinfo`.

All of the writer was moved first, and then measured. Old and new shared one core, with a million chunks of 64 dimensions
in 250 tenants. CPU in us a record:

| | C | All in numpy |
| --- | --- | --- |
| add, 250 records a call | 26.0 | 29.5 |
| training and merging | 16.8 | 17.4 |
| hide | 1.0 | 1.7 |
| purge a tenth, in two passes | 12.3 | 20.0 |
| verify | 6.9 | 19.2 |
| add 1 record a call | 149 | 306 |
| add 10 records a call | 49 | 75 |

Bulk work hardly minds. Small calls do: a numpy call costs about a microsecond here, and several in a store whose caches
are cold. The four dearest loops came back, and are marked below. With the first two, a purge took 12.7 for 8.2, and verifying 8.0 for
5.0, at 4 million chunks on different cores. That is the price of the limit.

## Why each is left

Shares are of the C's time under `perf`, on the reference workload at 64 dimensions.

| Loop | Reason |
| --- | --- |
| `score_blocks` | 56% of a vector search, at the speed of memory. It needs byte products, which numpy lacks |
| `floor_for`, `floor_of`, `places_between`, `admit`, `prune`, `settle` | About 17%, in some dozen selections among 25 to 4,000 scores. Not tried in numpy, where each would be several calls |
| `rank_lists`, `scan_part`, `enqueue`, `scan_queue` | About 10%. The next round's lists depend on this round's scores |
| `rescore`, `fine_score`, `score_vectors` | About 9%, nearly all of it waiting for rows that it has fetched ahead |
| `rotate`, `make_probe`, `encode`, `encode_fine` | About 2% of a search, and on every write. A dense rotation would read 590 KB at 384 dimensions |
| `look_up`, `collect`, `count_holders`, `score_run`, `find_matches` | A keyword search, 13 us in all. Its postings are in about 40 pieces |
| `weigh_terms`, `read_counts`, `score_counts`, `fuse` | They lie inside that search. Merges of several nodes call the same ones, so scores agree to the bit |
| `tagged_rows` | A subject's rows. With it a filtered search takes 13 to 22 us |
| `render`, `search`, `open_view` | The reply and the batch. They spare each search its own calls |
| `assign`, `rehearse`, `probe_of_row` | The same scan, for training. A quarter of the index's time in a load |
| `average` (came back) | A row at a time, it took 349 ms of eight purges and checks, against 105 |
| `unowned_stretches` (came back) | In numpy, 471 ms of the 1,600 that verifying took, as a small tenant has dozens of pages |
| `add_rows`, `write_payloads` (came back) | In numpy, 4.6 of the 14.7 CPU-seconds that a profiled full-size burst spent in adds |
| `filter_postings` | A fifth of a purge, at about 3 ns a posting. Not tried in numpy |
| `find_items`, `set_slots` | Each probe of the table of keys depends on the last. Not tried in numpy |
| `hash_words`, `hash_tags`, `copy_spans` | Pieces of uneven length |
| `swap_word`, `squared_length` | Python has no compare-and-swap. The other is a quarter of what numpy takes to start |

Python sets every number that steers a search: the stopping rule, the windows, the effort and the budget. Two checks stay
in C because they must be made between one load and the next: that the pin is still held, and that no item was replaced meanwhile.

The kernel builds with warnings as errors under gcc 12 and zig's clang, also for aarch64, where it was not run. The tests
run it for AVX2, for any processor, and under the address and undefined-behaviour sanitizers.

## Searches abreast gained nothing

A vector search waits for about 18 loads that each depend on the last, and one took 270 ns in a test of this machine. So
ccdb9f6 took four searches through each step together, and ended each step by fetching what the next needs. The guess was a gain of 2.5 us.

| Abreast; us a search, three runs on one shared core | 1 | 4 | 8 |
| --- | --- | --- | --- |
| 64 dimensions | 31.2, 27.2, 25.6 | 28.4, 27.6, 27.1 | 28.4, 27.9, 27.3 |
| 384 dimensions | 28.0, 28.3, 28.3 | 27.9, 28.3, 28.2 | 28.0, 28.4, 28.4 |

The profiles were alike too: the time lay in the prefetch instructions themselves. Walks of the page tables in a virtual machine
are the suspect, but that was not isolated. It was taken out. To try it on bare metal, check out that commit and change `ABREAST`.

## What went wrong

- The rewrite was at first 40% slower. gcc had left a loop of maxima scalar, and had dropped a function that only prefetched, as one
  with no effect. Later one more scalar loop was a fifth of a hybrid search. `-fopt-info-vec` shows these.
- Variants that shared a core and asked the same queries took the same time, since the follower found the leader's lines in the cache.
- Cached views of the table of rows, and counts taken from the batch, gave a tenth on single adds and on hiding. What is left of a small add is flat.
