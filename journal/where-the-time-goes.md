# Where the time of the main job goes

`python benchmarks/timeline.py --dim 384 --rate 45000 --perf` makes the tables. The run is at full size: 2 million chunks of 384
dimensions, 45,000 searches and 2,000 chunk writes a second, and 8,000 erasures in a minute, on three nodes that share 32 cores.

**The question.** On a crowded virtual machine, the host took 5 to 9 of the 32 cores during
this run, and the load generator fell behind before the first erasure. Where does the time go on a machine that does nothing else?
One virtual machine with 32 AMD EPYC cores answers that. Each table is one run, under `perf` and the sampler.

## The limit

The erasures arrive for 60 s, so no run can end sooner. The main figure counts CPU time, so the limit is given in that too, for the
4.05 million searches of 90 s.

| Work | Least CPU-s | How it is counted |
| --- | --- | --- |
| Searches | 142 | 35 µs each: 13 for one `recv` and one `send` on loopback, and 22 for the scan that recall needs, both as measured on a warm core |
| Writes | 16 | 4,500 calls at 3.5 ms, which four bare processes need for the same messages and syncs |
| The burst | 10 | 2.5 GB overwritten (400,000 chunks of 2.1 KB, three times), as much reread, and 1.7 GB opened for rebuilds, at 0.7 GB a core-second |
| **All** | **168** | 24,000 searches a CPU-second. With 140 for the burst, an estimate of the least in Python, it is 298, or 13,600 |

The disk takes the 2.5 GB in about 10 s, within the minute. So the limit of the wall time is about 61 s.

## Before the speed work (85cd731c)

**The run took 113 s against 61, and 1,130 CPU-s against 168.** That is 3,576 searches a CPU-second. It was not valid.

| Seconds from the first erasure | Half of the work | 90% | 99% | Half of the nodes | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| block | 31 | 55 | 61 | 61 | 61 | 61 |
| purge | 75 | 85 | 89 | 89 | 89 | 89 |
| certify | 89 | 95 | 95 | 95 | 95 | 95 |
| rebuild | 95 | 107 | 113 | 109 | 113 | 113 |

| Phase | Processes | Cores | Loop runs, % | Waits for a core | For a lock | In the kernel | For a message | Threads on disk | CPU: Python, % | CPU: own C, % | CPU: libraries, % | CPU: network, % | CPU: files, % | CPU: page faults, % | CPU: other kernel, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | serve | 5.07 | 42 | 0 | 0 | 0 | 58 | 0.0 | 30 | 42 | 12 | 14 | 0 | 0 | 2 |
| calm | store | 1.18 | 3 | 0 | 0 | 0 | 97 | 0.2 | 52 | 12 | 21 | 1 | 6 | 0 | 7 |
| calm | log | 0.77 | 15 | 0 | 0 | 0 | 84 | 0.0 | 51 | 0 | 21 | 3 | 4 | 0 | 21 |
| calm | coordinator | 0.05 | 2 | 0 | 0 | 0 | 98 | 0.0 | 59 | 0 | 22 | 7 | 0 | 0 | 12 |
| calm | etcd | 0.10 |  |  |  |  |  | 0.0 | 0 | 0 | 86 | 0 | 0 | 0 | 14 |
| erasures arrive | serve | 5.80 | 48 | 0 | 0 | 0 | 51 | 0.0 | 31 | 40 | 12 | 14 | 0 | 0 | 2 |
| erasures arrive | store | 2.04 | 7 | 0 | 0 | 0 | 93 | 0.3 | 61 | 3 | 21 | 2 | 5 | 1 | 7 |
| erasures arrive | log | 1.32 | 26 | 0 | 1 | 0 | 72 | 0.1 | 47 | 0 | 20 | 4 | 5 | 0 | 24 |
| erasures arrive | coordinator | 0.13 | 4 | 0 | 0 | 0 | 96 | 0.0 | 62 | 0 | 22 | 5 | 1 | 1 | 10 |
| erasures arrive | etcd | 0.30 |  |  |  |  |  | 0.1 | 0 | 0 | 50 | 12 | 5 | 0 | 33 |
| until 90% | serve | 6.66 | 55 | 3 | 0 | 0 | 42 | 0.0 | 31 | 38 | 12 | 14 | 0 | 0 | 4 |
| until 90% | store | 5.32 | 16 | 1 | 0 | 0 | 82 | 4.1 | 58 | 3 | 22 | 1 | 7 | 1 | 7 |
| until 90% | log | 1.30 | 27 | 3 | 1 | 0 | 69 | 0.0 | 44 | 0 | 23 | 4 | 4 | 1 | 25 |
| until 90% | coordinator | 0.57 | 12 | 1 | 4 | 0 | 83 | 0.6 | 52 | 0 | 23 | 2 | 2 | 2 | 18 |
| until 90% | etcd | 0.21 |  |  |  |  |  | 0.0 | 0 | 0 | 45 | 10 | 6 | 2 | 36 |

| The machine, a second | Idle core-s | Core-s stolen by the host | Disk busy, s | MB written | MB read |
| --- | --- | --- | --- | --- | --- |
| calm | 21.87 | 0.17 | 0.18 | 24.32 | 0.04 |
| erasures arrive | 18.52 | 0.76 | 0.32 | 29.90 | 0.14 |
| until 90% | 11.39 | 3.19 | 0.62 | 155.22 | 4.63 |

| Store | CPU-s until 90% | Waited for a core, s | CPU-s in the last 5 s | Waited | On disk |
| --- | --- | --- | --- | --- | --- |
| median | 12.4 | 0.5 | 0.2 | 0.0 | 0.0 |
| node 2, store7 | 46.2 | 0.8 | 5.3 | 0.0 | 0.0 |
| node 1, store3 | 42.2 | 0.9 | 2.5 | 0.0 | 0.0 |
| node 3, store7 | 16.0 | 0.5 | 0.7 | 0.0 | 0.0 |

| Request | p50, ms | p99, ms |
| --- | --- | --- |
| search, calm | 13.94 | 22.7 |
| search, burst | 16.34 | 702.8 |
| write, calm | 28 | 53 |
| write, burst | 45 | 435 |
| erasure, until blocked | 46 | 189 |

The slowest seconds, with their search p99 in ms: 61: 553; 62: 553; 63: 576; 64: 669; 65: 724; 66: 703; 67: 746; 68: 832; 69: 832; 70: 696;

What it shows:

- **The nodes were busy, and did not wait for each other.** Two thirds of the machine were idle when calm, and no loop waited for a lock
  or the disk. A search took 117 µs, of which the scan is 47, Python and its libraries 47, and the network 16. So each needs less to do.
- **Nothing is purged or rebuilt during the minute of arrivals,** so that a summary is rebuilt once and not once for each erasure.
  That puts all 24 stores to work in the same second. For the next ten, the searches' p99 was 550 to 830 ms. The stores then computed,
  80% in Python and its libraries, with 7% in files.
- **The tail is 6 s, from 107 to 113, and its cause is more work.** The largest tenant's summaries are all rebuilt by its primary.
  The two busiest stores had used 46 and 42 CPU-s, against a median of 12, and had waited under a second for a core.
- **The log processes took 0.8 core with no erasures,** in looks at the bundle for searches.

The order of work follows: the look at the bundle, the way to the scan, the stores' Python in a burst, and one cap on background work.

## After the first changes

**The questions.** Small runs on a crowded machine halved a search and cut a third from the burst. What is left of that at full size, on
both workloads? What does TLS cost? Do seven nodes meet the limits on a slow bucket? Each run below is single. The machines were
of two kinds, and the newer one (with AVX-VNNI) is much faster, so only [the alternating runs](gains-since-030.md) compare commits.

### The reference on the newer processor (d433f1fa)

**The run took 89 s against 61, and 650 CPU-s against 168.** That is 6,271 searches a CPU-second, and it was valid. A search took 65 µs, a
write 31 ms, and the burst 202 CPU-s.

| Seconds from the first erasure | Half of the work | 90% | 99% | Half of the nodes | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| block | 31 | 55 | 61 | 61 | 61 | 61 |
| purge | 75 | 85 | 87 | 87 | 87 | 87 |
| certify | 87 | 89 | 89 | 89 | 89 | 89 |
| rebuild | 65 | 75 | 77 | 77 | 77 | 77 |

| Phase | Processes | Cores | Loop runs, % | Waits for a core | For a lock | In the kernel | For a message | Threads on disk | CPU: Python, % | CPU: own C, % | CPU: libraries, % | CPU: network, % | CPU: files, % | CPU: page faults, % | CPU: other kernel, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | serve | 3.62 | 30 | 0 | 0 | 0 | 70 | 0.0 | 32 | 39 | 10 | 17 | 0 | 0 | 2 |
| calm | store | 1.01 | 3 | 0 | 0 | 0 | 97 | 0.2 | 52 | 5 | 22 | 3 | 9 | 2 | 8 |
| calm | log | 0.03 | 1 | 0 | 0 | 0 | 99 | 0.0 | 61 | 0 | 17 | 17 | 0 | 0 | 6 |
| calm | coordinator | 0.05 | 1 | 0 | 0 | 0 | 99 | 0.0 | 65 | 0 | 12 | 6 | 3 | 0 | 15 |
| calm | etcd | 0.12 |  |  |  |  |  | 0.1 | 0 | 0 | 50 | 6 | 0 | 0 | 44 |
| erasures arrive | serve | 4.13 | 34 | 0 | 0 | 0 | 66 | 0.0 | 35 | 34 | 9 | 18 | 0 | 0 | 3 |
| erasures arrive | store | 1.55 | 6 | 0 | 0 | 0 | 94 | 0.1 | 64 | 3 | 16 | 3 | 5 | 1 | 8 |
| erasures arrive | log | 0.32 | 9 | 0 | 0 | 0 | 91 | 0.0 | 54 | 0 | 20 | 7 | 5 | 1 | 13 |
| erasures arrive | coordinator | 0.10 | 3 | 0 | 0 | 0 | 97 | 0.0 | 56 | 0 | 22 | 6 | 4 | 0 | 12 |
| erasures arrive | etcd | 0.30 |  |  |  |  |  | 0.1 | 0 | 0 | 54 | 10 | 4 | 0 | 32 |
| until 90% | serve | 3.89 | 32 | 0 | 0 | 0 | 68 | 0.0 | 33 | 38 | 9 | 17 | 0 | 1 | 3 |
| until 90% | store | 3.91 | 12 | 0 | 0 | 0 | 87 | 2.3 | 57 | 5 | 20 | 1 | 8 | 2 | 7 |
| until 90% | log | 0.13 | 4 | 0 | 0 | 0 | 96 | 0.0 | 40 | 0 | 30 | 3 | 9 | 9 | 8 |
| until 90% | coordinator | 0.44 | 10 | 0 | 1 | 0 | 88 | 0.9 | 51 | 0 | 26 | 1 | 4 | 4 | 13 |
| until 90% | etcd | 0.22 |  |  |  |  |  | 0.1 | 0 | 0 | 54 | 6 | 5 | 4 | 31 |

| The machine, a second | Idle core-s | Core-s stolen by the host | Disk busy, s | MB written | MB read |
| --- | --- | --- | --- | --- | --- |
| calm | 24.05 | 0.25 | 0.14 | 21.18 | 0.24 |
| erasures arrive | 21.86 | 0.65 | 0.20 | 22.70 | 0.07 |
| until 90% | 20.39 | 0.26 | 0.70 | 227.28 | 3.29 |

| Request | p50, ms | p99, ms |
| --- | --- | --- |
| search, calm | 12.49 | 20.55 |
| search, burst | 12.49 | 21.81 |
| write, calm | 24 | 45 |
| write, burst | 29 | 99 |
| erasure, until blocked | 46 | 78 |

The tail is gone: rebuilds now come first, and all nodes end within one reading. No loop waits for a core, a lock or the disk. The 28 s after the
last erasure are the rebuilds and then the purge, on 4 of the stores' 24 possible cores.

### The reference on the older processor (414e7628)

This is the kind of machine of the first table. **The run took 89 s, and 940 CPU-s:** 4,323 searches a CPU-second. A search took 100 µs, and the
burst 353 CPU-s. **It was not valid,** since the p99 of its worst 10 s was 219 ms.

| Seconds from the first erasure | Half of the work | 90% | 99% | Half of the nodes | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| block | 31 | 55 | 61 | 61 | 61 | 61 |
| purge | 79 | 85 | 87 | 85 | 87 | 87 |
| certify | 87 | 89 | 89 | 89 | 89 | 89 |
| rebuild | 67 | 77 | 83 | 79 | 83 | 83 |

| Phase | Processes | Cores | Loop runs, % | Waits for a core | For a lock | In the kernel | For a message | Threads on disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | serve | 5.21 | 43 | 0 | 0 | 0 | 57 | 0.0 |
| calm | store | 1.00 | 3 | 0 | 0 | 0 | 97 | 0.0 |
| calm | log | 0.03 | 1 | 0 | 0 | 0 | 99 | 0.0 |
| calm | coordinator | 0.05 | 2 | 0 | 0 | 0 | 98 | 0.0 |
| calm | etcd | 0.10 |  |  |  |  |  | 0.0 |
| erasures arrive | serve | 6.89 | 57 | 0 | 0 | 0 | 43 | 0.0 |
| erasures arrive | store | 1.82 | 6 | 0 | 0 | 0 | 93 | 0.2 |
| erasures arrive | log | 0.38 | 11 | 0 | 0 | 0 | 89 | 0.0 |
| erasures arrive | coordinator | 0.14 | 4 | 0 | 0 | 0 | 95 | 0.0 |
| erasures arrive | etcd | 0.31 |  |  |  |  |  | 0.0 |
| until 90% | serve | 6.33 | 53 | 0 | 0 | 0 | 47 | 0.0 |
| until 90% | store | 4.82 | 15 | 0 | 0 | 0 | 84 | 1.2 |
| until 90% | log | 0.14 | 4 | 0 | 0 | 0 | 96 | 0.0 |
| until 90% | coordinator | 0.51 | 13 | 0 | 1 | 0 | 86 | 0.0 |
| until 90% | etcd | 0.21 |  |  |  |  |  | 0.1 |

| The machine, a second | Idle core-s | Core-s stolen by the host | Disk busy, s | MB written | MB read |
| --- | --- | --- | --- | --- | --- |
| calm | 22.16 | 0.04 | 0.13 | 21.10 | 0.03 |
| erasures arrive | 18.07 | 0.36 | 0.23 | 23.39 | 0.09 |
| until 90% | 16.02 | 0.31 | 0.54 | 227.81 | 3.04 |

| Request | p50, ms | p99, ms |
| --- | --- | --- |
| search, calm | 14.22 | 41.64 |
| search, burst | 14.94 | 41.23 |
| write, calm | 25 | 47 |
| write, burst | 34 | 94 |
| erasure, until blocked | 50 | 85 |

| Other runs on that machine | Searches a CPU-second | A search, µs | Burst, CPU-s | Of that, serving | Worst p99, ms | Cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| The run above | 4,323 | 100 | 353 | 134 | 219 | 0.0 to 0.4 |
| Under `perf` on all cores | 3,607 | 119 | 495 | 199 | 769 | 0.1 to 3.3 |
| With TLS; 8.5% of searches failed | 3,151 | 238 | | | 2,142 | 0.7 to 8.0 |

The alternating runs, of 24e441e4 on another machine, were all valid. Whether the machine or the commits since then make the difference is not
known: a run of 24e441e4 here was ended before it had a result. The run with TLS was overloaded before the first erasure, so it does not tell what TLS costs. With no more than a quarter of the cores stolen, three
nodes gave out at this rate, so no higher one was tried.

### The help desk on the older processor (5bb2e0ca)

`--profile helpdesk`, with the snapshots on a second disk. **The run was valid, and took 89 s and 760 CPU-s:** 356 searches a CPU-second. A search
took 901 µs, a write 12.7 ms, and the burst 127 CPU-s. Its limit is about 135 CPU-s: 270,000 searches at 150 µs for the index and the network,
27,000 writes at 3 ms, and the burst.

| Seconds from the first erasure | Half of the work | 90% | 99% | Half of the nodes | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| block | 31 | 55 | 61 | 61 | 61 | 61 |
| purge | 69 | 79 | 81 | 81 | 81 | 81 |
| certify | 89 | 89 | 89 | 89 | 89 | 89 |

| Phase | Processes | Cores | Loop runs, % | Waits for a core | For a lock | In the kernel | For a message | Threads on disk | CPU: Python, % | CPU: own C, % | CPU: libraries, % | CPU: network, % | CPU: files, % | CPU: page faults, % | CPU: other kernel, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | serve | 3.28 | 27 | 0 | 0 | 0 | 73 | 0.0 | 48 | 25 | 13 | 9 | 1 | 0 | 4 |
| calm | store | 3.42 | 12 | 0 | 0 | 0 | 88 | 0.8 | 63 | 3 | 17 | 3 | 7 | 0 | 6 |
| calm | log | 0.04 | 1 | 0 | 0 | 0 | 99 | 0.0 | 65 | 0 | 22 | 4 | 0 | 0 | 9 |
| calm | coordinator | 0.07 | 2 | 0 | 0 | 0 | 98 | 0.0 | 45 | 0 | 27 | 12 | 6 | 0 | 10 |
| calm | etcd | 0.12 |  |  |  |  |  | 0.0 | 0 | 0 | 68 | 5 | 0 | 0 | 26 |
| erasures arrive | serve | 3.19 | 27 | 0 | 0 | 0 | 73 | 0.0 | 48 | 25 | 14 | 8 | 1 | 0 | 4 |
| erasures arrive | store | 3.92 | 13 | 0 | 0 | 0 | 86 | 1.2 | 63 | 4 | 16 | 3 | 7 | 0 | 6 |
| erasures arrive | log | 0.33 | 9 | 0 | 0 | 0 | 90 | 0.1 | 55 | 0 | 23 | 7 | 4 | 0 | 11 |
| erasures arrive | coordinator | 0.15 | 5 | 0 | 0 | 0 | 95 | 0.0 | 54 | 0 | 27 | 4 | 3 | 0 | 11 |
| erasures arrive | etcd | 0.29 |  |  |  |  |  | 0.1 | 0 | 0 | 54 | 11 | 4 | 0 | 31 |
| until 90% | serve | 2.79 | 23 | 0 | 0 | 0 | 77 | 0.0 | 46 | 26 | 14 | 8 | 1 | 1 | 4 |
| until 90% | store | 5.42 | 15 | 0 | 0 | 0 | 85 | 3.1 | 52 | 10 | 16 | 2 | 11 | 1 | 8 |
| until 90% | log | 0.12 | 4 | 0 | 0 | 0 | 96 | 0.1 | 39 | 0 | 29 | 5 | 8 | 9 | 9 |
| until 90% | coordinator | 0.89 | 18 | 0 | 3 | 0 | 79 | 0.2 | 49 | 0 | 22 | 1 | 5 | 1 | 22 |
| until 90% | etcd | 0.18 |  |  |  |  |  | 0.1 | 0 | 0 | 60 | 8 | 5 | 2 | 25 |

| The machine, a second | Idle core-s | Core-s stolen by the host | Disk busy, s | MB written | MB read |
| --- | --- | --- | --- | --- | --- |
| calm | 22.57 | 0.09 | 0.45 | 50.44 | 0.17 |
| erasures arrive | 21.27 | 0.18 | 0.52 | 69.93 | 0.60 |
| until 90% | 20.10 | 0.13 | 0.73 | 180.10 | 5.39 |

| Store | CPU-s until 90% | Waited for a core, s | CPU-s in the last 1 s | Waited | On disk |
| --- | --- | --- | --- | --- | --- |
| median | 15.1 | 0.1 | 0.1 | 0.0 | 0.0 |
| node 2, store1 | 35.1 | 0.2 | 0.2 | 0.0 | 0.0 |
| node 3, store2 | 24.9 | 0.1 | 0.2 | 0.0 | 0.0 |
| node 1, store6 | 16.5 | 0.1 | 0.1 | 0.0 | 0.0 |

| Request | p50, ms | p99, ms |
| --- | --- | --- |
| search, calm | 6.543 | 28.25 |
| search, burst | 9.455 | 27.97 |
| write, calm | 49 | 773 |
| write, burst | 72 | 1621 |
| erasure, until blocked | 42 | 76 |

Two earlier runs left 918 and 1,255 writes unacknowledged. We suspected the fence, the scheduler and the recovery log in turn, and all were wrong:
the machine's one disk was nearly full. The benchmark now names the cause.

### Slow buckets on the older processor (5bb2e0ca)

`python benchmarks/bucket.py --nodes N --seconds 15`, with two places that take 15 ms to read and 30 to write. No call failed.

| p50; p99, ms | Three nodes: write | Erasure | Seven nodes: write | Erasure |
| --- | --- | --- | --- | --- |
| 40 writes, or 50 erasures, a second | 64; 96 | 74; 112 | 69; 105 | 73; 111 |
| 120 writes and 50 erasures | 70; 101 | 78; 110 | **185; 583** | **209; 481** |
| The same, and the recorder's node is killed | 76; 909 | 84; 799 | 102; 556 | 101; 278 |
| The same, and it is frozen | 83; 597 | 87; 495 | 88; 840 | 93; 495 |
| 40 writes, 10 deletions and 10 erasures, with the home away | 84; 216 | 80; 210 | 76; 147 | 71; 115 |

The home got up to 59 PUTs a second, and up to 75 during a failover. Why seven nodes were slow in the one phase, and not in the next two, is not known.

## What stands in the way

The runs take 1.5 times the least wall time, and 4 to 6 times the least CPU time. The nodes compute, and do not wait for each other.

- **The scan is bound by memory.** At full size it takes 47 to 56 µs on the older processor and 31 on the newer, where a warm core needs 22. So the
  halving that small runs showed became about a seventh. Only fewer bytes for each search would cut it: shorter codes, or one pass over a list for all
  of a batch's searches in that tenant.
- **Python and its libraries still take 35 to 45 µs of a search,** mostly once for each batch. The help desk has under three searches in a round.
- **Searches grow dearer while erasures arrive.** The serving processes rose from 5.2 to 6.9 cores before any purge, and the shares of their CPU
  time's uses stayed the same. That cost 28 to 43 CPU-s in the alternating runs, and 134 above. Shared caches are the guess; these machines have no counters for them.
- **The serving processes have little slack at this rate.** The twelve are then busy for 57 to 63% of their time on average, and a few stolen cores make queues of
  hundreds of milliseconds while half of the machine is idle.
- **A hot record's writes queue.** The help desk's write p99 was 0.8 s when calm and 1.6 s in the burst, and its busiest store used 35 CPU-s against a median of 15.
- **A write's cost is flat Python** ([the profile](write-cuts.md)), and takes as many cores on the help desk as its searches do.

## What 13,000 would take

It allows 311 CPU-s for the 4.05 million searches. "Now" is [one run on a crowded machine](batch-interval.md) with the newer processor, after
[the scan was cut](signs-first.md). The last column is an estimate.

| Part | Now, CPU-s | Would have to cost | By |
| --- | --- | --- | --- |
| The index | 127, or 31 µs a search | 69, or 17 µs | Fresh lists, and two searches that take turns in the kernel |
| A search's Python and libraries | 134, or 33 µs | 16, or 4 µs | No object for a search |
| Linux, for a search | 65, or 16 µs | 57, or 14 µs | One `recv` and one `send` cost that much |
| The burst in the serving processes | 65 | 15 | Fewer stalls, and erasures that share their rounds |
| Writes and idling in the stores | 89 | 45 | Half the Python of a write |
| The burst in the stores | 120 | 70 | Rebuilds that are prepared once |
| The log, the coordinator, etcd and the rest | 63 | 39 | |
| **All** | **663** | **311** | |

No part can do it alone: free searches would give 12,000. **The redesign with the most to give is a native loop from the socket to the index and back,** for searches
whose head and template are known. Python would then judge each distinct token and tenant once a batch, and see no single search. [A trial](prepared-searches.md#prepared-searches) of
part of that took 0.73 of the CPU with 109 lines of C. To serve TLS too it must call OpenSSL, which the build may not link, and the native code has no room left for it. With it alone
the figure would be about 7,400, so writes and the burst must be halved as well.

## Alternating runs of the later changes

Each table is from one otherwise idle machine with the older processor, in the order run. "Waited" is how long its 32 cores waited for the host's, in all.

**Were the invalid runs of 414e7628 the machine's fault?** Mostly, since 24e441e4 failed as often. The later commit was 3% lower in the two quiet pairs, which is within their noise.

| The reference | 24e441e4 | 96fb5712 | 24e441e4 | 96fb5712 | 24e441e4 | 96fb5712 |
| --- | --- | --- | --- | --- | --- | --- |
| Searches a CPU-second | 2,518 | 3,314 | 4,671 | 4,391 | 4,514 | 4,486 |
| Worst p99; `blocked` p99, ms | 2,229; 388 | 2,121; 278 | 38; 91 | 93; 132 | 875; 139 | 43; 92 |
| Waited, s | 3,808 | 2,414 | 73 | 125 | 227 | 99 |

**The scan of signs, longer batches and group commit together gave 1.16 times at the median, and the ranges overlap.** They were not timed apart at this size.

| The reference | 96fb5712 | 76818e05 | 96fb5712 | 76818e05 | 96fb5712 | 76818e05 |
| --- | --- | --- | --- | --- | --- | --- |
| Searches a CPU-second | 4,770 | 5,148 | 4,331 | 5,289 | 4,441 | 4,700 |
| Qdrant, the best of three timings | 6,678 | 5,598 | 6,434 | 6,621 | 5,651 | 6,215 |
| A search, µs | 119 | 90 | 124 | 101 | 107 | 112 |
| The burst, CPU-s | 220 | 289 | 262 | 226 | 303 | 220 |
| Of that: serving; stores | 40; 127 | 80; 155 | 57; 147 | 39; 139 | 79; 166 | 18; 147 |
| Worst p99; `blocked` p99, ms | 37; 93 | 32; 81 | 30; 94 | 90; 79 | 131; 101 | 30; 89 |
| Waited, s | 120 | 11 | 21 | 10 | 9 | 13 |

We had concluded from the first table that validity follows the host. The second refutes that as the whole cause: each commit had an invalid run that hardly waited.
Their cause is not known.
