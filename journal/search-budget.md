# Where a search's CPU goes

**Problem.** At 384 dimensions a search took 123 to 164 µs over HTTP, where 70 were wanted, and earlier changes could not be told from
noise. Four changes gained 7 to 9% together. **The target is missed, and the gain in the main figure is within its noise.**

## The budget

One serving process on a core of its own, 600,000 chunks of 384 dimensions in 500 tenants, on a shared EPYC virtual machine. The thread's
CPU clock was read between the stages. Figures are µs a search, from one run each. A batch held 50 searches, and 4.4 at the low rate. The
machine has no hardware counters, so cache misses are inferred from where `perf`'s samples fell.

| Stage | HTTP, 5,000/s | Stream, 5,000/s | HTTP, 670/s | Roofline |
| --- | --- | --- | --- | --- |
| Sleeping, waking, the event loop and the round | 14 | 14 | 109 | 0, in an endless batch |
| `epoll` and `recv` | 7 | 3 | 17 | |
| From bytes to a search, its token and decoding | 11 | 6 | 27 | 2, for JSON and base64 |
| Tenant, vector check, queue, gate, cache and packing | 11 | 11 | 39 | |
| The index | 25 | 24 | 36 | about 18 |
| Copying the hits out | 5 | 5 | 16 | |
| Framing and `send`, which on loopback includes waking the client | 17 | 1 | 26 | about 10 over HTTP |
| **All** | **91** | **64** | **269** | |
| The other nodes' serving processes, as witnesses and idle | 5 | 5 | 50 | |

At the full size the index takes 27 to 30 µs. It reads about 290 KB: 2,090 codes, the centroids and 35 fine vectors. A bare loop that
fetches random blocks of that size ahead reached 13 to 18 GB/s, so the scan itself, at 17 µs, is at the memory's limit. One dependent
load took 275 ns on huge pages and 539 ns on small ones. About two fifths of the interpreter loop's samples lay on loads of attributes.
A batch costs about 0.85 ms whatever it holds.

## Method

Two processes with the same code differed by more than most changes gain. So one process swapped the code of its functions about every
80 ms under a steady load, in random order, and counted its own CPU. That resolves about 2% in half a minute. Ratios are CPU after over
before, with an approximate standard error.

## What was kept

| Change | By itself | What it costs |
| --- | --- | --- |
| Codes of two bits, fine vectors and hits are prefetched as non-temporal | 0.97 ± 0.02 and 0.98 ± 0.02; the index alone 0.97 | An index that fits in the caches may lose by it. It was not timed at 64 dimensions, where an [earlier try](search-path.md#wrong-guesses) lost, so codes of four bits are fetched as before |
| An idle queue takes a lot as one batch even if a stall has made some of its tenants seem dear | 0.98 ± 0.03, which proves nothing. Searches made singly had been 6% of a crowded full-size profile | A cheap search may wait up to 4.5 ms for a dear one in its batch |
| The batch interval reaches 10 ms at 700 searches a second, not 1,400, and falls back after a search of 35 ms, not 20 | 0.89 ± 0.04 at 670 a second | 1.4 ms at the median at that rate |
| A lone search touches only slots of its connection, and neither its queues nor its intake | 0.95 ± 0.01 | One more flag in `Connection` |

Two changes came from machines whose rows lay on a cold disk, and have not been timed since. The load of a process now includes its
long searches' thread: a saturated process had looked 60% busy, and queued for 2 s beside four idle ones. And the fill at which connections
are gathered falls from 70% to 35% as a search's cost goes from 0.5 to 1 ms, since there it brought the p99 near 50 ms to save an eighth of a core.

Together, with an old and a new node of one cluster taking turns for a second each, ten times:

| | Median µs | Ratio within a pair: median (quartiles) | p50, ms |
| --- | --- | --- | --- |
| HTTP, 670/s | 253 → 216 | 0.91 (0.84 to 0.96) | 5.4 → 6.8 |
| HTTP, 5,000/s | 72 → 67 | 0.91 (0.85 to 0.98) | 9.3 → 9.4 |
| Stream, 5,000/s | 63 → 63 | 0.93 (0.90 to 0.95) | 9.2 → 9.8 |

`efface bench --dim 384 --rate 45000 --chunks 600000 --calm-s 8 --burst-s 18 --erasures 2400`, with no snapshot, over HTTP, alternately
on an otherwise idle machine of 32 cores:

| | Before | After |
| --- | --- | --- |
| Searches a CPU-second | 4,312; 4,372; 4,668 | 4,681; 4,458; 4,445 |
| A search, µs | 106; 102; 98 | 98; 102; 79 |
| p99 of the worst 10 s, ms | 27; 26; 25 | 25; **126; 1,410** |

Two runs of the new code were not valid. In the last, the host kept the machine's cores waiting for 156 s. The other has no known cause:
the host was quiet, and the serving processes' counts of batches, rounds and waits for the gate were as in the valid runs.

## What gained nothing

| Tried | Ratio |
| --- | --- |
| Huge pages for the interpreter's heap. The latencies above made this the best guess | 1.01 ± 0.03, and the same at 670 a second |
| Sorting a batch by tenant, so that centroids are met again | 1.01 and 1.03, of the index |
| Non-temporal prefetching of centroids too | 1.03 of that for rows alone |
| Joining replies in place of formatting them; one copy fewer of the hits; a view in place of the body's copy | 1.01; 1.00; 1.03 |
| Reads of 4 KB in place of 64 KB | 0.99 |
| Half or twice the scan's lead; earlier prefetching of blocks, rows, fine vectors or hits | 1.00 to 1.03, of the index |
| A window for scoring in full that is a quarter narrower: 28 rows for 35 | 0.99 of the index, and recall falls by 0.003 |

## What is left

- **Fewer batches.** An interval of 20 ms gave about 0.90, and took the median from 11 to 19 ms. The run at 79 µs had two searching
  processes a node where the others had three, but its stores were also 13% cheaper, so part of that was the machine. Both ways spend the
  slack that a stall needs, and neither was taken.
- **The interpreter,** at 35 to 40 µs in some twenty stages. Leaving out the result cache or the vector's check altogether gave 3 to 5% each.
  Only a native path from the socket to the index would remove most of it, and that would repeat the tokens, the decoding and the gate.
- **A long search** zeroes over 3 MB of its reader's buffers afterwards, in about 0.3 ms.
