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
