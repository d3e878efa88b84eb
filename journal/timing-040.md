# Release 0.4.0 against 0.3.0, the first version and Qdrant

**The questions.** What do both workloads gain at full size, with the new features in? Why had two earlier runs in six been invalid on a quiet host?

## Method

Each comparison had a fresh virtual machine with 32 AMD EPYC cores and 128 GiB, which did nothing else but shares its host. The commits ran alternately,
the older first, three runs each with no warm-up. No run is left out. `experiments/timed_run.py` starts a checkout's nodes, aims the later commit's `bench` at them,
and reads the stolen time and the kernel's stalls once a second. So 0.3.0 was judged by the same `bench` as the later commit.

## The help desk, before the fix to the purge's start

`--profile helpdesk`, on the older processor (family 25). **The median rose 2.3 times. Two runs of three were valid, and none of the release's.**

| | a36fbb64 | 34d4744b |
| --- | --- | --- |
| Valid | no; no; no | yes; **no**; yes |
| Searches a CPU-second | 220; 237; 222 | 544; 489; 520 |
| With no erasures | 317; 326; 283 | 637; 702; 725 |
| A search, µs | 1,526; 1,372; 2,032 | 591; 373; 428 |
| A write, ms | 14.9; 15.5; 13.5 | 8.5; 9.2; 8.2 |
| The burst, CPU-s | 382; 319; 272 | 77; 171; 150 |
| Calm cores: serving; stores; log (medians) | 3.9; 3.6; 1.7 | 1.4; 2.6; 0.04 |
| Worst p99 of 10 s, ms | 63; 51; 71 | 42; 81; 46 |
| The p99 of second 61, ms | 115; 114; 131 | 100; 150; 127 |
| `blocked` p99, ms | 203; 248; 282 | 82; 78; 71 |
| Write p99, ms | 586; 215; 1,223 | 271; 282; 280 |
| Last certificate, s | 127; 101; 125 | 95; 102; 92 |
| Core-seconds stolen in the whole run | 8; 201; 9 | 50; 8; 5 |

Every other 10 s of the later commit had a p99 of 24 to 28 ms. In second 61 the host took under 0.4 core, the generator was 6 ms late, and 16 cores were idle. So the cause
was in the nodes: it is [the start of the purge](purge-start.md). The split between calm and burst is unsteady, since it rests on 20 s of calm: the run with the dearest search has the cheapest burst.

## The first working version

`--dim 64 --rate 60000`, on the older processor. Today's client refuses the nodes of 72bb364, which give no proof that they are nodes, so **each commit ran its own `bench`**.
The old one takes no snapshot, so its burst purges none. Its figure runs to the last certificate, 98 to 108 s, and not for 90 s with later work added. It has no help-desk workload.

| | 72bb364 | 771ac1c6 |
| --- | --- | --- |
| Valid | no; no; no | yes; yes; **no** |
| Searches a CPU-second | 3,103; 2,983; 2,990 | 5,368; 5,416; 4,499 |
| With no erasures | 3,904; 4,050; 4,098 | 7,529; 6,881; 6,841 |
| Servers' cores | 19.1; 20.1; 20.1 | 10.7; 10.6; 11.8 |
| A search, µs; a write, ms; the burst, CPU-s (medians) | not reported | 120; 17.8; 289 |
| Search p50, ms | 14.9; 4.6; 4.1 | 15.6; 15.9; 17.9 |
| Worst p99 of 10 s, ms | 4,298; 463; 238 | 27; 28; 1,191 |
| Failed searches | 1.4%; 0; 0 | 0; 0; 0 |
| `blocked` p50, ms | 29; 16; 15 | 50; 50; 54 |
| `blocked` p99, ms | 120; 84; 79 | 85; 93; 113 |
| Write p99, s | 9.6; 10.4; 25.4 | 0.14; 0.17; 0.25 |
| Last certificate, s | 108; 98; 105 | 106; 112; 129 |
| Ingest, thousand chunks a second | 138; 187; 186 | 115; 111; 117 |
| Disk, bytes a chunk | 487 | 695 |
| Core-seconds stolen in the whole run | 299; 14; 2 | 4; 78; 252 |

The median rose 1.8 times. Median latencies, ingest and disk are worse than at first. The invalid run's searches were slow from second 95 to about 120, and in its worst seconds
the host took 6 to 8 cores. Its `blocked` p99 was missed earlier, while the host took next to nothing, and that cause is not known.

## The reference at 384 dimensions

`--dim 384 --rate 45000`, on the older processor. Qdrant's engine (`qdrant-edge-py` 0.10.0, 8-bit) was timed three times after each run of the later commit.
**The median rose 1.5 times, and no run of either commit was valid.**

| | a36fbb64 | 069da525 |
| --- | --- | --- |
| Searches a CPU-second | 3,060; 3,583; 3,356 | 2,463; 5,353; 5,113 |
| Qdrant, the best timing of the round | | 5,908; 6,330; 6,326 |
| With no erasures | 4,619; 5,491; 4,774 | 6,094; 7,014; 7,010 |
| A search, µs | 150; 123; 155 | 123; 107; 98 |
| A write, ms | 51; 44; 40 | 29; 24; 33 |
| The burst, CPU-s | 447; 393; 359 | 344; 179; 215 |
| Search p99 with no erasures, ms | 59; 47; 55 | 761; 58; 52 |
| Worst p99 of 10 s, ms | 114; 75; 73 | 2,251; 54; 58 |
| The generator's lag in the five slowest seconds, p99 ms | 5 to 29; 14 to 34; 7 to 30 | 84 to 161; 22 to 43; 30 to 50 |
| Failed searches | 0; 0; 0 | 29%; 0; 0 |
| `blocked` p99, ms | 204; 167; 180 | 406; 87; 92 |
| Last certificate, s | 105; 115; 121 | 125; 93; 94 |
| Core-seconds stolen in the whole run | 47; 47; 6 | 1,608; 6; 3 |

In the first run of 069da525 the host took 15 of the 32 cores throughout the burst. In the other two it took nothing, but searches were as slow before the first erasure as after it,
and in the slowest seconds they left the generator 22 to 50 ms late, where 5 is usual. Each of its five processes sent 9,000 a second, at [73 µs or more](workload.md#the-generators-cost), so we suspected that they were saturated.
A process now sends at most 6,000. The rate, the limits and the way latency is taken are as before.

The three runs of 069da525 also gave 12,873, 15,765 and 16,059 repeated searches a CPU-second, 3.7 to 4.5 s for the person in 500 summaries (target 5), and 0.29 to 0.44 s for 8,000 targets in one call (target 1).

## Both workloads after the two fixes (cc8ba54f)

The workloads alternated with each other on one more machine with the older processor, the help desk first. There was no time for 0.3.0 or Qdrant, so no ratio comes from these runs.

| | Reference | Help desk |
| --- | --- | --- |
| Valid | yes; **no**; yes | yes; yes; **no** |
| Searches a CPU-second | 5,248; 4,413; 5,098 | 481; 535; 399 |
| Worst p99 of 10 s, ms | 26; 1,203; 27 | 33; 26; 46 |
| `blocked` p99, ms | 79; 179; 89 | 76; 76; 101 |
| The generator's lag, p99 ms | 4.8; 15.7; 4.9 | 6.6; 6.0; 9.6 |
| The generator's cores | 3.7; 4.0; 3.9 | 1.7; 1.6; 2.0 |
| Core-seconds stolen while erasures arrived | 0.4; 172; 14 | 0.4; 0.1; 94 |

- The generator's lag is gone. Its 3.8 cores would have kept five processes three quarters busy, which fits the guess but does not prove it, since the machine was another.
- The help desk's second 61 had a p99 of 49, 34 and at most 48 ms. Its first run had single seconds at 74 and 109 ms while erasures arrived, for no known cause.
- Each invalid run is one in which the host took 7 to 13 cores for some seconds.
- The help desk's median is 8% below that of 34d4744b. The ranges overlap and the machines differ, so whether the new features cost anything is not known.
- Its searches came to 60, 270 and 680 µs, while the serving processes' calm cores stayed at 1.4 to 1.7, or 460 to 580 µs a search with their share of the writes. The difference between two short steps is no measure at this rate.

## What the manual gave before

These are three runs of `efface bench --dim 384 --rate 45000`, on 2 million chunks over plain HTTP, with the recovery bundle in a local
folder. They are of 76818e05, a commit shortly before 0.4.0 that lacks retention, requests and the subjects of answers.

**Two were valid, and the second missed the limit on search latency.** None leaked, lost a write or failed a search. On the same kind of machine, 0.3.0 made
[3,300 to 3,600](gains-since-030.md) with no valid run. [The journal](where-the-time-goes.md#alternating-runs-of-the-later-changes) has the runs that alternated with these.

| `efface bench` | Each run |
| --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **5,148; 5,289; 4,700** |
| Searches a CPU-second with no erasures | 8,143; 7,507; 6,311 |
| CPU time of a search, µs | 90; 101; 112 |
| CPU time of a write of 40 chunks, ms | 22; 23; 33 |
| CPU time of the whole burst, s | 289; 226; 220 |
| Search p99 with no erasures, ms | 24; 26; 28 |
| Search p99 of the worst 10 s, ms (limit 50) | 32; **90**; 30 |
| Recall@10, large tenants | 0.977; 0.976; 0.980 |
| Recall@10, small tenants | 0.994; 0.993; 0.993 |
| Request to `blocked`, p99 ms (limit 100) | 81; 79; 89 |
| Write p99 during the burst, ms | 136; 101; 169 |
| Start of the burst to the last certificate, s | 91; 91; 91 |

These were last read at 24e441e4, in three valid runs:

| `efface bench` | Each run |
| --- | --- |
| Repeated searches a CPU-second | 14,977; 15,533; 17,084 |
| Idle cores | 0.38; 0.37; 0.36 |
| Search p50 during the burst, ms | 13.8; 14.5; 15.1 |
| Request to `blocked`, p50 ms | 49.0; 50.0; 50.7 |
| Start of the burst to the last rebuild, s | 90; 95; 92 |
| A summary is missing, p50 s | 61; 62; 62 |
| Ingest, chunks a second | 58,857; 50,109; 57,403 |
| Memory, bytes for each stored copy of a chunk | 1,823; 1,858; 1,829 |
| Disk, bytes for each stored copy of a chunk | 2,147; 2,147; 2,147 |

`python benchmarks/plot_burst.py RESULT` draws each second's search latency from the file that `efface bench --output RESULT` writes.

### Beside Qdrant

After each run of 76818e05, `python benchmarks/peers/qdrant.py --dim 384 --quantised --seconds 3` timed Qdrant's engine (`qdrant-edge-py` 0.10.0)
with its better setting, 8-bit quantisation. It ran in process on one core, with no network, replicas, writes or erasures, and tuned to a recall of 0.95.

| | Each round |
| --- | --- |
| Qdrant, searches a CPU-second, the best of three timings | 5,598; 6,621; 6,215 |
| efface's main figure over that | 0.92; 0.80; 0.76 |

The first ratio is high because Qdrant was slow in that round.

The stream was [last compared](baseline.md#beside-qdrant-at-full-size) at ead3147, shortly before 0.2.0. With `--transport stream`,
the main figure was then 1.12 to 1.17 times that over plain HTTP.

### Targets

Rows that name 76818e05 or 24e441e4 are from the runs above. The others were last judged on releases of 0.1.0 (1d888f0 and e2178d0).
[The journal](baseline.md#figures-of-earlier-releases) has their runs, with keyword and hybrid search, failover and the other calls.

| What | Target | Result | Commit |
| --- | --- | --- | --- |
| Against Qdrant's engine | 2 times | **missed**: 0.76 to 0.92 | 76818e05 |
| The burst's rate over the calm one | 0.85 | **missed**: 0.63 to 0.74 | 76818e05 |
| Request to `blocked`, one target | p99 under 20 ms | **missed** during the burst, as above | 76818e05 |
| End of the burst to the last certificate | 60 s | met: 31 s | 76818e05 |
| Rebuilds for each summary | 1.5 | met: 1.05 | 24e441e4 |
| Against PostgreSQL, all four searches | 2 times | met: 2.2 to 10, on different machines | e2178d0 |
| 60,000 searches a second at 64 dimensions | p99 under 25 ms | met in the burst; **missed** in one calm phase of three | 1d888f0 |
| The gate and its freshness round | under 5% of CPU, and 1 ms | **missed** under load | 1d888f0 |
| 8,000 targets in one call | 1 s | met: 0.31 to 0.37 s | 24e441e4 |
| The person in 500 summaries has them back | 5 s | met: 3.8 to 3.9 s | 24e441e4 |
| Ingest at 64 dimensions | 300,000 chunks a second | **missed**: 174,000 to 206,000 | 1d888f0 |
| A write is searchable | p99 under 1 s | met: 0.02 to 0.03 s | 24e441e4 |
| Failover of searches, erasures and writes | 1 s, 2 s, 5 s | **missed** in 4 of 24 faults | shortly before 1d888f0 |

Two of the misses trade latency for CPU time. In a burst, erasures wait to share log entries, which delays `blocked`
([journal](control-log.md)). Searches wait to share a freshness round: a busy serving process takes them up every
6 to 16 ms, and an idle one at once ([journal](freshness.md)). Erasures wait for that only on a connection that also searches.
