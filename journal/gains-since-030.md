# What the speed work since 0.3.0 gains at full size

Release 0.3.0 [missed two limits of a valid run](cost-of-fixes.md#the-fixes-since-030-through-d5322de0) at 45,000 searches a second.
These runs time all changes up to 24e441e4 together. They do not tell which change gains what; the changes' own entries do.

**The median of the main figure rose by 44%, from 3,407 to 4,905 searches a CPU-second. All three runs of 24e441e4 were valid, and none of
the release's.** The later commit reached 0.74 to 0.91 of the rate of Qdrant's engine, against a target of twice that rate.

## Method

Release 0.3.0 (a36fbb64) and 24e441e4 were timed alternately, the release first, three runs each with no warm-up, on an otherwise idle
virtual machine with 32 AMD EPYC cores and 128 GiB. It ran three nodes and the load generator, and it shares its host. Nothing was tuned,
and no run is left out. Each run was this command, in a checkout that `./dev run --help` had built:

```sh
.venv/bin/efface bench --dim 384 --rate 45000
```

**Each commit ran its own `bench`,** because the later one sends the header [`Efface-Recent`](recent-values.md). That is the only
difference in `src/efface/bench`. The bundle was a local folder, for which a node needs no such header.

Qdrant's engine (`qdrant-edge-py` 0.10.0, with 8-bit quantisation) was built and tuned once, before the first run. After each run of
24e441e4, it was warmed for 3 s of CPU time and then timed three times for as long, in process on one core:

```sh
.venv/bin/python benchmarks/peers/qdrant.py --dim 384 --quantised --data peerdata --cores 32 --seconds 3
```

| Each run, in order | a36fbb64 | 24e441e4 |
| --- | --- | --- |
| Time of `efface bench`, s | 303; 305; 326 | 261; 279; 272 |
| Time that the cores waited for the host's, s | 4.9; 6.1; **454.4** | 3.5; 1.6; 7.9 |

The waits of 24e441e4 include Qdrant's half minute. The long wait in the release's third run favours 24e441e4, but does not explain the gain:
that run's main figure lies between the release's other two, and each of the two quiet pairs gives 1.48 times.

## Every run

Each of the release's runs missed the limit on search latency and the one on `blocked`. No run of either commit leaked, lost a write or
failed a search, and each verified all 8,000 certificates. The burst's CPU time is what the servers used above the calm phase's rate, so
a part of it can be negative.

| `efface bench` | a36fbb64 | 24e441e4 |
| --- | --- | --- |
| Valid | **no; no; no** | yes; yes; yes |
| **Searches a CPU-second, in the 90 s from the first erasure** | **3,579; 3,315; 3,407** | **5,302; 4,905; 4,862** |
| Searches a CPU-second with no erasures | 5,791; 5,289; 6,020 | 7,057; 6,373; 6,688 |
| The burst's rate over the calm one | 0.62; 0.63; 0.57 | 0.75; 0.77; 0.73 |
| Repeated searches a CPU-second | 13,824; 13,205; 9,918 | 14,977; 15,533; 17,084 |
| Servers' cores | 11.20; 11.45; 11.16 | 8.48; 9.13; 9.23 |
| Idle cores | 0.365; 0.406; 0.483 | 0.384; 0.368; 0.364 |
| Cores with no erasures: serving processes | 5.56; 6.07; 5.35 | 5.07; 5.19; 5.38 |
| Cores with no erasures: stores | 1.20; 1.27; 1.12 | 1.07; 1.62; 1.08 |
| Cores with no erasures: log processes | 0.78; 0.93; 0.76 | 0.03; 0.03; 0.03 |
| Cores with no erasures: etcd | 0.12; 0.12; 0.12 | 0.11; 0.12; 0.12 |
| Cores with no erasures: coordinators | 0.06; 0.06; 0.06 | 0.05; 0.05; 0.05 |
| Cores with no erasures: other processes | 0.05; 0.06; 0.07 | 0.05; 0.05; 0.06 |
| CPU time of a search, µs | 119.7; 125.6; 114.4 | 94.5; 125.4; 103.1 |
| CPU time of a write of 40 chunks, ms | 40.4; 49.0; 36.9 | 34.8; 21.0; 34.5 |
| CPU time of the whole burst, s | 432; 456; 516 | 190; 190; 228 |
| Of that, the stores | 259.7; 279.2; 291.3 | 115.6; 96.3; 136.8 |
| Of that, the serving processes | 59.7; 69.0; 107.5 | 27.5; 43.1; 39.7 |
| Of that, the log processes | 67.0; 59.6; 71.8 | 19.1; 21.0; 21.3 |
| Of that, the coordinators | 26.4; 29.3; 28.3 | 15.5; 17.0; 17.1 |
| Of that, etcd | 18.5; 18.4; 18.0 | 11.8; 12.5; 13.1 |
| Of that, other processes | 1.1; 0.4; -0.9 | 0.5; 0.3; -0.4 |
| Search p50 with no erasures, ms | 15.7; 15.6; 15.1 | 14.2; 14.8; 15.2 |
| Search p99 with no erasures, ms | 26.4; 26.4; 25.6 | 24.3; 26.9; 25.3 |
| Search p50 during the burst, ms | 16.3; 16.0; 16.5 | 13.8; 14.5; 15.1 |
| Search p99 during the burst, ms | 50.8; 38.1; 62.6 | 23.6; 25.1; 26.4 |
| Search p99 of the worst 10 s, ms (limit 50) | **103.0; 55.0; 100.0** | 24.8; 26.1; 33.5 |
| The generator's lag, p99 ms | 4.9; 4.9; 4.9 | 5.0; 5.2; 5.2 |
| Recall@10, large tenants | 0.9805; 0.9833; 0.9800 | 0.9802; 0.9772; 0.9799 |
| Recall@10, small tenants | 0.9932; 0.9924; 0.9928 | 0.9933; 0.9939; 0.9917 |
| Request to `blocked`, p50 ms | 64.7; 61.4; 66.0 | 49.0; 50.0; 50.7 |
| Request to `blocked`, p99 ms (limit 100) | **138.1; 130.6; 141.5** | 82.4; 85.3; 86.8 |
| Write p99 with no erasures, ms | 64; 68; 60 | 51; 54; 55 |
| Write p99 during the burst, ms | 225; 211; 238 | 96; 129; 92 |
| A write is searchable, p99 ms | 32; 33; 34 | 23; 23; 26 |
| Start of the burst to the last certificate, s | 104; 115; 113 | 90; 95; 92 |
| Start of the burst to the last rebuild, s | 114; 128; 122 | 90; 95; 92 |
| Rebuilds for each summary | 1.053; 1.049; 1.052 | 1.051; 1.050; 1.050 |
| A summary is missing, p50 s | 94; 106; 104 | 61; 62; 62 |
| The person in 500 summaries has them back, s | 5.2; 5.2; 5.4 | 3.8; 3.9; 3.8 |
| All targets in one call, s | 0.37; 0.34; 0.35 | 0.36; 0.37; 0.31 |
| Ingest, chunks a second | 49,770; 55,111; 37,024 | 58,857; 50,109; 57,403 |
| Memory, bytes a chunk | 1,850; 1,856; 1,860 | 1,823; 1,858; 1,829 |
| Disk, bytes a chunk | 2,146; 2,146; 2,146 | 2,147; 2,147; 2,147 |

## Beside Qdrant

Qdrant's engine had no network, replicas, writes or erasures. It was tuned to a recall of 0.950 for large tenants and 0.976 for small ones.
Each ratio is to its best timing of the round, as in `benchmarks/peers/compare.py`.

| Round | Qdrant, searches a CPU-second | 24e441e4 over the best | a36fbb64 over the best |
| --- | --- | --- | --- |
| 1 | 6,687; 6,305; 6,669 | 0.79 | 0.54 |
| 2 | 4,996; 5,410; 5,372 | 0.91 | 0.61 |
| 3 | 6,276; 6,546; 6,254 | 0.74 | 0.52 |

**The 0.91 comes from a slow round of Qdrant's,** for no known cause. The median of 24e441e4 over the median of Qdrant's best timings is 0.75.

## What the runs show

- **Most of the gain is in the burst.** Its median CPU time fell from 456 to 190 s, and that of the stores from 279 to 116.
- The median rate with no erasures rose by 15%, and every run was above the release's best. The log processes fell from 0.78 cores to 0.03.
- The medians of a search's and a write's CPU time fell, from 120 to 103 µs and from 40 to 35 ms. The split between the two is unsteady:
  the second run has both the dearest search and the cheapest write. Both are differences between steps of 10 to 20 s.
- The ranges of ingest, memory, recall and the p99 with no erasures overlap, so they show no change.
- Twice Qdrant's rate would leave about 3.4 cores for everything at 45,000 searches a second. The serving processes alone take over 5 with no erasures.

Not timed here: commits after 24e441e4, some of which touch writes and the recovery log; release 0.2.0; the stream; 64 dimensions; the help-desk
workload; `benchmarks/writes.py`; a bundle in a bucket or with mirrors; and Qdrant without quantisation.
