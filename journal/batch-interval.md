# Searches in a burst, the Python of a search, and TLS

## Why searches grew dearer while erasures arrived

At full size the serving processes rose from 5.2 to 6.9 cores before any purge. No cache or prepared search is lost: in a full-size burst 94 to 99.8% of searches were
prepared, and under 10 a second waited for the gate. There are three causes.

| Cause | Size | Cure |
| --- | --- | --- |
| An erasure of over 70 ms cut its process's batch interval from 10 to 6 ms, for a second. With a p50 of 50 ms and a p99 of 85, that was often | A search costs 0.97 to 1.13 times as much at 6 ms | The rule is gone. A connection that erases and does not search is read at once, between batches |
| A stall spreads the searches over all processes, for ten seconds or more | 93 to 111 µs on four processes a node, and 85 to 93 on two | None. It is the slack for the next stall |
| The erasures themselves: their requests, rounds and log entries | About 0.4 core | None here |

One process changed its interval at random every 120 ms, and counted its own CPU. The machine was crowded.

| µs a search, in two runs | 6 ms | 10 ms | 12 ms |
| --- | --- | --- | --- |
| 3,750 a second | 67.6; 75.2 | 69.5; 66.3 | 69.4; 65.5 |
| 7,500 a second | 60.5; 56.0 | 58.7; 53.0 | 57.0; 53.1 |

So the rule explains less than was guessed from [1.5 ms a batch](prepared-searches.md#what-stands-in-the-way). A batch has no fixed price: a shorter sleep leaves
warmer caches. A walk over 400 KB took 7 ns a step, 18 after a sleep of 0.2 ms, and 185 after one of 5 ms. It took 152 after *spinning* for 5 ms, so the caches are lost to
other work on the host, and not to sleep.

The longest interval is now 12 ms. That gains 1% here, and by the older processor's price of a batch it would gain 4% there. It adds 1 ms at the median and 2 at p99.

One full-size run followed, on that crowded machine, which had 5 to 7 idle cores of 32. It made 6,107 searches a CPU-second, and **was not valid**: searches
were up to 2 s late for ten seconds, from about when `perf` was attached, and `blocked` had a p99 of 115 ms. While a node had its searches on two processes, each took 0.57 to 0.61 core when calm,
and 0.59 to 0.63 among erasures, with about 90 searches in a round.

## The Python of a search

It is flat. These are µs a search of one process at 7,500 a second, with 400,000 chunks, by the thread's CPU clock around each stage.

| Stage | µs |
| --- | --- |
| `epoll`, and from bytes to a search | 5.3 |
| `recv`; `send` | 2.1; 9.3 |
| The look for a claim and the round | 2.7 |
| Cutting out vectors; tokens | 2.3; 1.3 |
| Finding the prepared search, and the cache's hint | 2.5 |
| Routing, the cache's sample and the gate | 4.6 |
| Packing; the index | 1.8; 14.7 |
| Making replies | 3.7 |
| The loop and the rest | 1.7 |
| **All** | **52** |

Two nodes with different code ran side by side, which resolves about 3%.

| Tried | Ratio |
| --- | --- |
| All reads, and all sends, in a row with no Python between them ([the patch](../experiments/sends_in_a_row.patch)) | 1.00 to 1.06; with TLS 1.00 to 1.03 |
| Prepared searches in a dictionary for each template, one look-up of the tenant fewer, and hits copied one by one, together | 1.02 |

The guess was that the kernel evicts the interpreter's code. The samples lie on loads of data, though: attributes, dictionaries and the allocator's lists. Columns
keep more objects alive at once, and each is a cold line.

## TLS and the Python client

Two clusters ran side by side, each with 4,000 searches a second on one process, and 400,000 chunks. The aim was at most 1.25.

| Serving CPU over that of plain HTTP | Ratio |
| --- | --- |
| TLS | 1.22; 1.20 |
| A stream with TLS | 0.93 |
| The Python client with TLS | 0.91; 0.92 |

TLS adds about 15 µs, whatever the index costs, so its share is smaller at full size. Nothing was changed for it. Moving TLS connections between processes was not timed.
