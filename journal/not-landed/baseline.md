# The baseline

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [baseline.md](../baseline.md) or rewrote there.

`efface bench --calm-s 10 --rate 60000`, at full size. All six runs were valid.

| Search p50, ms | 9.7 to 10 | 9.1 to 9.3 |
| `blocked` p99, ms | 45 to 46 | 52 to 54 |
| Memory and disk, bytes a chunk | 845 to 854, 488 | 860 to 864, 492 |
| Cached searches a CPU-second, thousands | 8.5 to 14.8 | 18.1 to 21.6 |
| Ingest, thousand chunks a second | 142 to 247 | 174 to 206 |

## Keyword, hybrid and other calls at `1585b4e`

One run each of `python benchmarks/timeline.py --calm-s 10` with `--rate` and `--mode`, on 4M × 64. Both were valid.

| | Keyword, 45,000 a second | Hybrid, 25,000 a second |
| --- | --- | --- |
| **Searches a CPU-second, in the burst** | **5,762** | **2,856** |
| The same, with no erasures | 8,403 | 3,798 |
| p50; p99 of the worst 10 s, ms | 8.1; 16 | 9.7; 20 |
| Write p99, ms | 637 | 88 |

`python benchmarks/calls.py`, medians of one run.

| | 100,000 chunks | 1 million |
| --- | --- | --- |
| Get a record; a summary, ms | 0.9; 2.5 | 1.1; 3.4 |
| Suggest, ms | 0.8 | 1.0 |
| Lineage of a person; of the one in most summaries; a preview of 100, ms | 2.1; 2.9; 13 | 4.6; 12; 28 |
| Status; a list of 100; a certificate, ms | 0.7; 2.6; 1.7 | 1.1; 3.6; 2.4 |
| Lease 10 jobs; complete them, ms | 5.2; 8.9 | 5.7; 11 |
| Snapshot; rebuild of every replica, s | 1.0; 4.5 | 6.0; 37 |
| Restart one node; all, until healthy, s | 3.7; 4.2 | 7.7; 8.1 |

## The fourth release

**The main figure changed its meaning here, and does not compare directly with those above.** It used to end at the last
certificate, so later certificates raised it. It now counts a fixed 90 s and adds the purging and rebuilding that come later. The old
figure is `until_certified_searches_per_cpu_s`. The benchmark also waits for the first snapshot now, so the burst purges and
verifies one. `e2178d0` takes none, and `a243ea4` took its first during the run.

Single runs at full size, in order, on 32-core EPYC virtual machines that ran nothing else. Only the last three shared a machine.

| | Dimensions, rate | Main figure | Until certified | Calm | CPU-s above calm | Write p99, ms | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9f67ecb` | 384, 45,000 | 4,791 | | 8,721 | 455, with the first snapshot taken in the burst | 2,371 | yes |
| `9f67ecb` | 64, 60,000 | 4,712 | | | | | **no**: 18% failed, on a crowded host |
| `95cbbb4` | 64, 60,000 | 5,880 | 6,090 | 10,206 | 389 | 57 | yes |
| `9d3a557` | 64, 60,000 | 4,840 | 5,249 | 7,041 | 349 | 69 | **no**: a window of 59 ms |
| `9d3a557` | 384, 45,000 | 4,347 | 4,721 | 6,735 | 328 | 645 | **no**: a window of 71 ms |
| `9d3a557` | 384, 30,000 | 3,926 | 4,228 | 6,499 | 271 | 334 | yes |

`95cbbb4` ingested 237,000 chunks a second. docs/performance.md has the other figures of
the last three. In those the CPUs waited 107, 59 and 25 s for the host, the peers' runs included. Waiting of that size has
left earlier runs valid, so it does not excuse the two slow windows. We did not find their cause. Nor do we know whether the
fall from `95cbbb4` is the machine's or the code's: the two were not run side by side.

Then `e2178d0` and `2c919ea` alternated on one machine, with `--calm-s 10 --scale 0.5 --rate 30000`. All six runs were valid.

| | `e2178d0` | `2c919ea` |
| --- | --- | --- |
| Until certified | 4,153; 4,608; 4,410 | 5,278; 5,545; 4,762 |
| Until rebuilt | 4,015; 4,413; 4,233 | the same as until certified |
| First erasure to the last certificate; to the last rebuild, s | 53, 50, 53; 60, 56, 59 | 64, 62, 67; the same |
| Calm | 6,464; 6,923; 7,101 | 10,693; 11,498; 9,061 |
| Server cores in the burst | 7.2; 6.5; 6.8 | 5.7; 5.4; 6.3 |
| CPU-s above calm; of those, in stores | | 183, 173, 199; 126, 127, 145 |
| Summaries back after the burst, s | | 13; 14; 15 |
| Seconds that the CPUs waited for the host | 31; 1; 7 | 3; 16; 5 |

A search got cheaper, and the burst did not: it halves the new version's rate, where it took a third off the old one's.

The same two ran once each on another machine, with `--calm-s 10 --scale 0.25 --rate 3000`. Both were valid.

| | `e2178d0` | `2c919ea` |
| --- | --- | --- |
| Until certified; calm | 851; 1,791 | 989; 2,826 |
| Search p50; worst window's p99, ms | 1.8; 6.7 | **6.6; 13.0** |
| `blocked` p99; write p99, ms | 35; 71 | 69; 63 |
| Last certificate after the burst, s | 4 | 8 |
| Seconds that the CPUs waited for the host | 16 | 6 |

The p50 is probably the beat's, for which requests now wait at this rate too; we did not time that apart.
Not timed: these two commits at full size, keyword and hybrid search, and `72bb364` again.
