# What the fixes since 0.2.0 cost

Release 0.2.0 (7b6c808b) and 0f4a0122 were timed alternately, the release first, three runs each with no warm-up, on an
otherwise idle virtual machine with 32 cores (AMD EPYC). Nothing was tuned, and no run is left out. Fixes after 0f4a0122
are timed [below](#the-later-fixes-through-519dc7b9), and they slow small writes. **[The last fixes](#the-last-fixes-through-bd06e2fc)
also lower the main figure, by about a quarter.** [The fixes since 0.3.0](#the-fixes-since-030-through-d5322de0) show no further fall.
Each run was these two commands, in a checkout that `./dev run --help` had built:

```sh
python benchmarks/writes.py --dim 384
efface bench --dim 384 --rate 45000
```

**The runs show no cost in searches, small writes or ingest that is larger than their spread.** The median of the main
figure went from 3,912 to 4,414 searches a CPU-second. That is inside the release's range, so it shows no gain either.
The median write p99 during the burst rose from 124 to 133 ms, which is just above the release's worst run.

The machine shares its host, and its cores waited longer for the host's in the release's runs, which favours 0f4a0122. The
quietest pair, the second, gave 4,456 and 4,482. Three runs with this spread could hide a cost of a tenth.

| Each run, in order | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| Time of both commands, s | 351; 326; 341 | 318; 315; 331 |
| Time that the cores waited for the host's, s | 42.7; 5.9; 23.8 | 3.5; 2.7; 21.2 |

## Ingest and small writes

| `benchmarks/writes.py` | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| Bulk, chunks a second | 37,625; 56,012; 63,504 | 54,744; 54,220; 58,280 |
| Bulk, CPU time of a chunk, µs | 336; 253; 229 | 249; 251; 233 |
| Small calls, CPU time of one, ms | 17.6; 19.0; 12.6 | 16.0; 15.2; 17.3 |
| Small calls, p50 ms | 15.5; 14.3; 11.6 | 14.2; 13.2; 12.3 |
| Small calls, p99 ms | 40; 28; 20 | 26; 23; 26 |
| Idle cores | 0.395; 0.362; 0.323 | 0.386; 0.353; 0.339 |

## The main job

Five runs were valid. **The release's third was not:** the p99 of its worst 10 s was over the limit. No search failed, and no run
leaked or lost a write.

| `efface bench` | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **3,912; 4,456; 3,710** | **4,414; 4,482; 4,068** |
| Searches a CPU-second with no erasures | 6,619; 7,164; 5,669 | 6,623; 7,210; 6,720 |
| Servers' cores | 9.82; 9.09; 10.67 | 9.35; 9.07; 9.71 |
| Idle cores | 0.429; 0.403; 0.451 | 0.422; 0.410; 0.389 |
| CPU time of a search, µs | 121.5; 109.8; 143.0 | 121.7; 112.2; 122.2 |
| CPU time of a write of 40 chunks, ms | 18.1; 18.8; 21.0 | 17.9; 15.6; 16.2 |
| CPU time of the whole burst, s | 423; 344; 377 | 306; 342; 393 |
| Search p99 with no erasures, ms | 23.6; 23.2; 24.3 | 23.9; 22.9; 23.6 |
| Search p50 during the burst, ms | 13.7; 13.8; 14.2 | 13.5; 13.7; 14.1 |
| Search p99 of the worst 10 s, ms (limit 50) | 43.3; 27.4; **129.5** | 45.1; 34.8; 34.5 |
| Recall@10, large tenants | 0.9795; 0.9801; 0.9786 | 0.9817; 0.9824; 0.9772 |
| Recall@10, small tenants | 0.9925; 0.9940; 0.9939 | 0.9924; 0.9917; 0.9926 |
| Request to `blocked`, p99 ms (limit 100) | 78.1; 77.5; 84.2 | 84.0; 76.4; 76.9 |
| Write p99 with no erasures, ms | 56; 45; 53 | 51; 47; 46 |
| Write p99 during the burst, ms | 124; 114; 132 | 144; 111; 133 |
| Start of the burst to the last certificate, s | 105; 105; 110 | 98; 100; 100 |
| Start of the burst to the last rebuild, s | 116; 109; 127 | 108; 104; 115 |
| Rebuilds for each summary | 1.050; 1.053; 1.049 | 1.049; 1.049; 1.050 |
| Ingest, chunks a second | 57,838; 57,230; 67,536 | 69,424; 75,083; 63,585 |
| Building the summaries, s | 19.1; 21.4; 20.2 | 20.3; 17.5; 22.7 |
| Taking the snapshot, s | 21.7; 20.6; 24.2 | 20.6; 19.6; 18.6 |
| Memory, bytes a chunk | 1,821; 1,832; 1,790 | 1,819; 1,827; 1,819 |
| Disk, bytes a chunk | 2,143; 2,142; 2,143 | 2,144; 2,144; 2,144 |

## The later fixes, through 519dc7b9

By 519dc7b9, writes could wait for an object in the recovery bundle, and overwrites needed `seen`. That commit and the
release were timed by the method above, on the same kind of machine. Nothing was tuned, and no run is left out. Fixes after
519dc7b9 are timed in the next section. **One of them, e0a1b4c9, changes the calibration of vector search,** so its cost is not in these figures.

**Small writes are slower.** In each of these medians, every run of 519dc7b9 was worse than every run of the release:

- The write p99 during the burst rose from 126 to 211 ms, and with no erasures from 51 to 63 ms.
- Through the Python client, an update's p50 rose from 14.1 to 17.7 ms, and its CPU time from 16.1 to 22.1 ms.
  A creation's p50 rose from 14.3 to 16.8 ms.
- The main job's idle cluster went from 0.40 to 0.61 cores. The smaller cluster of `writes.py` shows no such rise.

**Searches, recall and ingest show no change that is larger than their spread.** The median of the main figure went from
3,896 to 4,088 searches a CPU-second, and with no erasures from 6,500 to 6,405. Ingest fell by 9% in the main job and rose by 8% in
`writes.py`. All four medians are inside the release's range.

The cores again waited longer for the host's in the release's runs, which favours 519dc7b9. The quietest pair, the second,
gave 4,400 and 4,177, so a cost of 5 to 10% in searches could be hidden. The bundle was a local folder: a wait for a remote
bucket is not in these figures. The runs do not tell which fix causes which cost.

| Each run, in order | 7b6c808b | 519dc7b9 |
| --- | --- | --- |
| Time of both commands, s | 377; 347; 358 | 367; 352; 356 |
| Time that the cores waited for the host's, s | 20.3; 9.8; 68.6 | 7.6; 5.8; 19.6 |

### Ingest, creations and updates

With these options `writes.py` only creates records, over plain HTTP. A script that is not kept here added two phases after its
own, timed by the same `Writer.steadily`: 300 calls of `AsyncClient.put_records` in 6 s that created records, and 300 that gave
the same records new text and vectors. Every write was answered `stored`, every update raised the version, and the first
record of each added call was read back.

| `benchmarks/writes.py` and the added phases | 7b6c808b | 519dc7b9 |
| --- | --- | --- |
| Bulk, chunks a second | 35,263; 50,555; 57,088 | 54,457; 52,438; 54,722 |
| Bulk, CPU time of a chunk, µs | 336; 257; 232 | 242; 249; 243 |
| HTTP creations, CPU time of a call, ms | 17.5; 17.1; 18.2 | 16.3; 17.2; 18.8 |
| HTTP creations, p50 ms | 14.6; 14.4; 12.5 | 14.1; 15.6; 16.0 |
| HTTP creations, p99 ms | 40; 28; 27 | 25; 28; 32 |
| Idle cores after them | 0.338; 0.374; 0.348 | 0.336; 0.355; 0.355 |
| Client creations, CPU time of a call, ms | 16.8; 24.8; 17.2 | 25.0; 22.8; 19.9 |
| Client creations, p50 ms | 12.9; 15.1; 14.3 | 19.4; 16.2; 16.8 |
| Client creations, p99 ms | 22; 26; 25 | 36; 33; 32 |
| Idle cores after them | 0.280; 0.357; 0.314 | 0.375; 0.320; 0.320 |
| Client updates, CPU time of a call, ms | **5.2**; 16.1; 16.5 | 23.5; 22.1; 19.8 |
| Client updates, p50 ms | 14.1; 14.5; 14.1 | 20.7; 17.7; 16.6 |
| Client updates, p99 ms | 29; 24; 25 | 38; 29; 32 |
| Idle cores after them | **0.848**; 0.347; 0.335 | 0.338; 0.321; 0.325 |

The release's 5.2 ms is too low. The idle time that follows a phase is taken off its CPU time, and that one was unusually busy.

### The main job again

Five runs were valid. **The release's third was not:** the p99 of its worst 10 s was over the limit. About seven searches in a million
failed in that run, and none in the others. It counts in the medians above; without it, the release's main figure is 4,148.
No run leaked or lost a write.

| `efface bench` | 7b6c808b | 519dc7b9 |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **3,896; 4,400; 3,530** | **3,955; 4,177; 4,088** |
| Searches a CPU-second with no erasures | 6,942; 6,403; 6,500 | 6,440; 6,405; 6,024 |
| Servers' cores | 10.03; 9.36; 10.28 | 9.88; 9.59; 9.70 |
| Idle cores | 0.396; 0.397; 0.399 | 0.486; 0.609; 0.612 |
| CPU time of a search, µs | 115.8; 128.7; 126.8 | 117.3; 123.3; 130.9 |
| CPU time of a write of 40 chunks, ms | 17.5; 16.8; 16.4 | 24.5; 17.4; 19.3 |
| CPU time of the whole burst, s | 456; 288; 524 | 395; 337; 318 |
| Search p99 with no erasures, ms | 23.4; 24.8; 23.6 | 23.2; 23.4; 24.1 |
| Search p50 during the burst, ms | 13.7; 13.5; 14.2 | 13.7; 13.7; 13.8 |
| Search p99 of the worst 10 s, ms (limit 50) | 36.2; 33.1; **221.6** | 26.4; 27.2; 30.9 |
| Recall@10, large tenants | 0.9775; 0.9780; 0.9825 | 0.9802; 0.9793; 0.9785 |
| Recall@10, small tenants | 0.9940; 0.9928; 0.9921 | 0.9928; 0.9922; 0.9933 |
| Request to `blocked`, p99 ms (limit 100) | 79.3; 78.0; 77.7 | 80.4; 77.7; 77.3 |
| Write p99 with no erasures, ms | 52; 51; 48 | 59; 63; 64 |
| Write p99 during the burst, ms | 125; 154; 126 | 270; 211; 202 |
| Start of the burst to the last certificate, s | 108; 102; 114 | 104; 101; 104 |
| Start of the burst to the last rebuild, s | 118; 108; 129 | 120; 112; 116 |
| Rebuilds for each summary | 1.051; 1.051; 1.048 | 1.050; 1.050; 1.048 |
| Ingest, chunks a second | 46,845; 62,442; 73,416 | 55,098; 57,102; 57,164 |
| Building the summaries, s | 23.4; 20.4; 16.8 | 21.9; 17.4; 19.5 |
| Taking the snapshot, s | 21.1; 23.6; 19.6 | 22.2; 18.6; 22.2 |
| Memory, bytes a chunk | 1,795; 1,825; 1,838 | 1,820; 1,830; 1,846 |
| Disk, bytes a chunk | 2,143; 2,143; 2,143 | 2,145; 2,145; 2,145 |

## The last fixes, through bd06e2fc

By bd06e2fc, each shard kept its facts in a binder (a4460c14), which is on the write path. That commit and the release were timed by
the first method, on the same kind of machine, each under its own copy of the two programs. Nothing was tuned, and no run is left out.
Fixes from bd06e2fc to release 0.3.0 were not timed apart, and some of them touch writes and the log.

**The main figure fell by 24%, from 4,314 to 3,279 searches a CPU-second.** In that median and each of these, every run of bd06e2fc
was worse than every run of the release:

- The p99 to `blocked` rose from 78 to 181 ms, and the search p99 of the worst 10 s from 51 to 67 ms. Both are over their limits.
- A write's CPU time rose from 17.5 to 37.6 ms in the main job, and from 15.6 to 22.8 ms in `writes.py`.
- The write p99 during the burst rose from 114 to 234 ms, and the search p50 from 13.5 to 17.2 ms.
- Searches a CPU-second with no erasures fell from 6,464 to 5,470.

With no erasures, the largest rise is in the log processes, from 0.03 to 0.84 cores. Nothing was profiled, and the runs do not tell
which fix causes which cost. Recall is unchanged. The medians of a search's CPU time and of both ingest rates are worse, but inside
the release's range.

This time the cores waited longer for the host's in two of the later commit's runs than in the release's beside them, which favours
the release. That does not explain the fall: the release's first run waited longest of all, and gave 4,044. The bundle was a local folder.

| Each run, in order | 7b6c808b | bd06e2fc |
| --- | --- | --- |
| Time of both commands, s | 340; 311; 317 | 346; 337; 343 |
| Time that the cores waited for the host's, s | 48.4; 7.8; 5.2 | 27.2; 42.8; 32.5 |

### Writes at bd06e2fc

The later `writes.py` sends a call again if the cluster puts it off. None was put off.

| `benchmarks/writes.py` | 7b6c808b | bd06e2fc |
| --- | --- | --- |
| Bulk, chunks a second | 37,901; 62,243; 56,842 | 46,514; 50,436; 49,193 |
| Bulk, CPU time of a chunk, µs | 329; 234; 244 | 332; 298; 323 |
| Small calls, CPU time of one, ms | 16.4; 13.0; 15.6 | 23.2; 18.9; 22.8 |
| Small calls, p50 ms | 14.1; 11.9; 12.8 | 18.8; 16.7; 19.8 |
| Small calls, p99 ms | 30; 21; 24 | 36; 33; 38 |
| Idle cores | 0.343; 0.321; 0.331 | 0.353; 0.351; 0.395 |

### The main job at bd06e2fc

**Only the release's first run was valid.** Its other two missed the limit on search latency. All three runs of bd06e2fc missed that
limit and the one on `blocked`. In the second, 75 searches were refused as `overloaded`, all in one second. Every run counts in the
medians. No run leaked or lost a write.

| `efface bench` | 7b6c808b | bd06e2fc |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **4,044; 4,314; 4,423** | **3,133; 3,279; 3,773** |
| Searches a CPU-second with no erasures | 6,168; 6,464; 6,976 | 5,470; 4,624; 5,750 |
| The burst's rate over the calm one | 0.66; 0.67; 0.63 | 0.57; 0.71; 0.66 |
| Servers' cores | 9.65; 9.34; 9.12 | 12.21; 12.31; 10.46 |
| Idle cores | 0.404; 0.375; 0.377 | 0.435; 0.419; 0.409 |
| Cores with no erasures: serving processes | 5.93; 5.76; 5.37 | 5.94; 6.82; 5.54 |
| Cores with no erasures: stores | 1.10; 0.93; 0.84 | 1.21; 1.60; 1.30 |
| Cores with no erasures: log processes | 0.02; 0.03; 0.03 | 0.84; 1.06; 0.76 |
| CPU time of a search, µs | 133.0; 126.9; 118.6 | 123.2; 165.2; 131.8 |
| CPU time of a write of 40 chunks, ms | 18.2; 17.5; 14.7 | 45.0; 37.6; 29.7 |
| CPU time of the whole burst, s | 345; 313; 335 | 552; 359; 369 |
| Of that, the serving processes | 55; 37; 53 | 125; 33; 39 |
| Of that, the stores | 216; 210; 215 | 294; 238; 235 |
| Of that, the log processes | 29.1; 26.5; 25.5 | 83.5; 45.5; 50.0 |
| Search p99 with no erasures, ms | 206.7; 29.4; 23.2 | 26.4; 29.4; 25.6 |
| Search p50 during the burst, ms | 13.5; 13.8; 13.5 | 17.2; 17.5; 16.2 |
| Search p99 of the worst 10 s, ms (limit 50) | 43.8; **56.7**; **51.3** | **65.2; 144.5; 67.1** |
| Searches that failed | 0; 0; 0 | 0; 75; 0 |
| Recall@10, large tenants | 0.9797; 0.9802; 0.9794 | 0.9803; 0.9814; 0.9787 |
| Recall@10, small tenants | 0.9922; 0.9937; 0.9938 | 0.9927; 0.9931; 0.9936 |
| Request to `blocked`, p99 ms (limit 100) | 78.7; 77.4; 78.5 | **180.9; 201.6; 103.7** |
| Write p99 with no erasures, ms | 54; 51; 46 | 65; 80; 62 |
| Write p99 during the burst, ms | 114; 131; 101 | 219; 234; 254 |
| A write is searchable, p99 ms | 23; 23; 22 | 32; 33; 30 |
| Start of the burst to the last certificate, s | 108; 107; 102 | 111; 110; 105 |
| Start of the burst to the last rebuild, s | 114; 108; 107 | 134; 124; 119 |
| Rebuilds for each summary | 1.051; 1.051; 1.051 | 1.051; 1.052; 1.051 |
| The person in many summaries has them back, s | 4.3; 4.3; 4.8 | 5.2; 5.4; 5.6 |
| All targets in one call, s | 0.37; 0.34; 0.37 | 0.36; 0.43; 0.33 |
| Ingest, chunks a second | 58,335; 66,584; 75,872 | 60,088; 61,035; 54,819 |
| Building the summaries, s | 20.7; 15.6; 16.1 | 19.1; 18.9; 19.9 |
| Taking the snapshot, s | 25.2; 19.6; 20.1 | 20.7; 20.7; 24.7 |
| Memory, bytes a chunk | 1,830; 1,839; 1,832 | 1,840; 1,835; 1,846 |
| Disk, bytes a chunk | 2,143; 2,143; 2,143 | 2,147; 2,146; 2,146 |

## Every cost of 0.3.0

- In [alternating runs](#the-last-fixes-through-bd06e2fc) with 0.2.0, searches a CPU-second during a burst of erasures fell by 24%, from 4,314 to 3,279.
  The p99 to `blocked` rose from 78 to 181 ms, that of a write from 114 to 234 ms, and that of searches in the worst 10 s from 51 to 67 ms. So no run
  at 45,000 searches a second was valid. A small write takes 1.5 to 2.1 times the CPU time. A bundle on another machine was not timed.
- Most writes wait for one small object in the bundle: two syncs in a folder, or a PUT and a GET in a bucket. The bundle grows by about 100
  bytes for each record that is written, until the snapshots cover it. Purges and give-ups wait for the bundle too.
- Every request but an erasure waits for a shared read of the bundle: about 1.3 ms with a local folder, and one or two read times of a remote bucket.
  A bundle that hangs costs one wait of 250 ms. A bare majority of the nodes opens no key while the bundle is away.
- From seven nodes up, each write waits for one more round of PUTs, and needs room in the bundle. Each new plain connection on loopback takes one more round trip.
- Erasures wait while `--abandon` copies readable snapshots. With `encrypt=false`, deleting snapshots may take 35 minutes to make room in a full bucket.
- An idle PostgreSQL purger reads its table for up to a hundredth of the time. A small tenant's index takes up to 40% more processor time to build.
- A spread sizes its ranges so that writes wait about a second, so a slow one takes longer in all. A replica with no room to catch up
  stays behind, and after a minute the next erasure on its shard deletes it.
- Updates, artifacts and jobs' results take one more round trip between the replicas.
- Searches whose recall was low scan up to six times as many rows. Two hybrid searches in three take a hop inside the cluster, and are not cached.
- In a language with accented endings, text has up to 30% more postings, and takes a few times as long to stem.
- From 11 nodes up, an outage of five voters for over half a minute ends in a recovery, for which all nodes restart.
- An update of a small record takes more processor time, and each remembered write four more bytes on disk.
- After the upgrade, starts are slower until the index frames have been made again in the background.
- An import parses its file twice, and holds a pipe in memory. `expire` holds the matching ids in memory.
- A purger reads its whole store twice for each batch of tasks, and checks all rows at each start. Valkey may save a snapshot, or rewrite its
  append-only file, for each batch. OpenSearch may reorder the top-level fields of a document that gets its keys from the purger.
- A shard's writes wait for a slow node during the last step of a move, a removal or a rotation, and throughout a rebuild.
- With `encrypt=false` in a bucket, each new file takes one more PUT and GET, and each deleted file leaves an empty object for at least a day.

## The fixes since 0.3.0, through d5322de0

Release 0.3.0 (a36fbb64) and d5322de0 were timed alternately, the release first, three runs each with no warm-up, on the same kind of
machine with 32 cores. The two programs are the same in both commits. Nothing was tuned, no run is left out, and commits after d5322de0
were not timed. Each run was these commands, in a checkout that `./dev run --help` had built:

```sh
.venv/bin/efface bench --dim 384 --rate 45000
.venv/bin/python benchmarks/writes.py --dim 384 --seconds 5
```

**None of the six runs was valid.** Each missed the limit on search latency and the one on `blocked`, as bd06e2fc did. In the release's
second run, 3.3% of the searches also timed out. Every run counts in the medians. No run leaked or lost a write.

**The runs show no cost in the main figure, and they do not prove a gain.** Its median went from 2,933 to 3,318 searches a CPU-second,
just above the release's best run. But the cores waited far longer for the host's in the release's first two runs, which favours d5322de0.
The quietest run of each commit gave 3,295 and 3,193. With no erasures, the median went from 5,231 to 5,147. Three runs with this spread
could hide a cost of a tenth.

**Writes take longer, and the last certificate comes later.** Each of these medians is worse than the release's worst run:

- The p99 of a small call in `writes.py` rose from 34 to 49 ms, in every run. Its p50 rose from 17.2 to 21.5 ms.
  A run has only 250 such calls, so its p99 rests on three.
- The write p99 during the burst rose from 283 to 344 ms.
- The time to the last certificate rose from 108 to 116 s, in every run.
- Memory rose from 1,839 to 1,855 bytes a chunk, in every run, and the stores' cores with no erasures from 1.38 to 1.44.

The medians of a search's CPU time, a write's CPU time, the burst's CPU time, recall and both ingest rates are inside the release's range.
Nothing was profiled, and the runs do not tell which fix causes which cost. The bundle was a local folder.

| Each run, in order | a36fbb64 | d5322de0 |
| --- | --- | --- |
| Time of both commands, s | 362; 350; 369 | 351; 345; 338 |
| Time that the cores waited for the host's, s | 56.4; **362.3**; 14.2 | 5.6; 40.9; 29.6 |

### Writes at d5322de0

No call was put off.

| `benchmarks/writes.py` | a36fbb64 | d5322de0 |
| --- | --- | --- |
| Bulk, chunks a second | 47,292; 47,886; 44,731 | 45,484; 46,911; 50,310 |
| Bulk, CPU time of a chunk, µs | 328; 321; 344 | 333; 322; 321 |
| Small calls, CPU time of one, ms | 23.0; 16.2; 26.0 | 25.5; 27.8; 25.8 |
| Small calls, p50 ms | 17.2; 16.8; 21.0 | 20.3; 28.3; 21.5 |
| Small calls, p99 ms | 34; 27; 38 | 42; 50; 49 |
| Idle cores | 0.364; 0.404; 0.452 | 0.395; 0.445; 0.381 |

### The main job at d5322de0

The burst's CPU time is what the servers used above the calm phase's rate, so a slow calm phase lowers it, and a part of it can be negative.

| `efface bench` | a36fbb64 | d5322de0 |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **2,920; 2,933; 3,295** | **3,193; 3,396; 3,318** |
| Searches a CPU-second with no erasures | 5,602; 4,275; 5,231 | 4,941; 5,194; 5,147 |
| Servers' cores | 12.79; 13.40; 11.97 | 12.31; 11.28; 11.81 |
| Idle cores | 0.386; 0.495; 0.694 | 0.378; 0.428; 0.443 |
| Cores with no erasures: serving processes | 5.64; 7.79; 6.22 | 6.55; 6.04; 5.72 |
| Cores with no erasures: stores | 1.41; 1.38; 1.19 | 1.36; 1.44; 1.95 |
| Cores with no erasures: log processes | 0.76; 1.09; 0.95 | 0.94; 0.94; 0.84 |
| CPU time of a search, µs | 122.1; 167.6; 138.0 | 155.8; 134.3; 149.0 |
| CPU time of a write of 40 chunks, ms | 43.1; 49.8; 34.0 | 34.4; 43.9; 31.9 |
| CPU time of the whole burst, s | 664; 367; 455 | 449; 413; 434 |
| Of that, the serving processes | 211; -10; 52 | 51; 48; 94 |
| Of that, the stores | 299; 283; 287 | 286; 270; 216 |
| Of that, the log processes | 97.3; 46.0; 66.2 | 66.2; 48.7; 74.4 |
| Search p99 with no erasures, ms | 26.1; 34.1; 26.6 | 28.8; 26.1; 26.9 |
| Search p50 during the burst, ms | 19.2; 414.7; 16.7 | 17.4; 16.5; 17.0 |
| Search p99 of the worst 10 s, ms (limit 50) | **167.7; 2,142; 90.5** | **67.8; 108.2; 148.8** |
| Searches that failed | 0; **196,862**; 0 | 0; 0; 0 |
| Recall@10, large tenants | 0.9811; 0.9819; 0.9788 | 0.9804; 0.9797; 0.9782 |
| Recall@10, small tenants | 0.9933; 0.9929; 0.9920 | 0.9921; 0.9934; 0.9934 |
| Request to `blocked`, p50 ms | 119.7; 179.2; 90.1 | 104.7; 60.9; 83.6 |
| Request to `blocked`, p99 ms (limit 100) | **210.1; 325.7; 163.8** | **194.6; 145.9; 152.9** |
| Write p99 with no erasures, ms | 66; 95; 68 | 83; 74; 76 |
| Write p99 during the burst, ms | 279; 283; 331 | 399; 320; 344 |
| A write is searchable, p99 ms | 35; 42; 36 | 34; 32; 31 |
| Start of the burst to the last certificate, s | 113; 103; 108 | 114; 116; 117 |
| Start of the burst to the last rebuild, s | 134; 134; 133 | 131; 129; 123 |
| Rebuilds for each summary | 1.050; 1.051; 1.049 | 1.053; 1.052; 1.051 |
| Ingest, chunks a second | 48,130; 54,510; 41,577 | 51,209; 55,046; 52,957 |
| Building the summaries, s | 25.5; 21.2; 29.3 | 25.8; 19.1; 20.3 |
| Taking the snapshot, s | 22.2; 19.2; 19.7 | 18.2; 21.7; 24.8 |
| Memory, bytes a chunk | 1,823; 1,840; 1,839 | 1,898; 1,853; 1,855 |
| Disk, bytes a chunk | 2,146; 2,146; 2,146 | 2,146; 2,146; 2,147 |
