# The baseline

The first working version is commit `72bb364`, tagged `baseline`. It passes the whole contract, and completes the reference
workload with no leak, no lost write and every erasure certified. Later versions are measured against it.
That commit needs `pip install pycryptodome` to start.

`efface bench --rate 60000 --calm-s 15` (4 million chunks of 64 dimensions), on an otherwise idle virtual machine with 32
AMD EPYC cores. Three runs each, alternating with commit `e71cff3`, which had the first round of speed work.

| | `baseline` | `e71cff3` |
| --- | --- | --- |
| Searches a server CPU-second, in the burst | 3,119, 3,116, 3,038 | 4,746, 4,708, 4,600 |
| The same with no erasures | 4,087, 4,213, 3,950 | 6,427, 5,984, 6,205 |
| Search p50 in the burst, ms | 3.4, 3.4, 3.9 | 5.3, 5.3, 5.4 |
| Worst 10 s window's p99, ms | 260, 116, 407 | 135, 599, 142 |
| Request to `blocked`, p50 ms | 13, 13, 13 | 27, 28, 28 |
| The same, p99 ms | 81, 71, 78 | 42, 42, 43 |
| Last certificate after the burst's end, s | 47, 47, 46 | 22, 20, 23 |
| Write p99, ms | 513, 769, 751 | 1,498, 1,452, 1,910 |
| Ingest, thousand chunks a second | 145, 176, 222 | 260, 178, 234 |
| Recall@10, large tenants | 0.98 | 0.98 |

**None of these six runs is valid:** each broke the limit of 50 ms on the worst window's p99. The gain was paid for in
median latency ([search-path.md](search-path.md), [control-log.md](control-log.md)) and in the slowest writes
([purge-batching.md](purge-batching.md)).

The bad window is probably the purge's. In a local run, a timer showed the log process stalling for about 100 ms in the
fsync of its checkpoint during the purge, and a round that needs the next entry would wait as long. No round was seen to
wait for that reason. A purge now puts the checkpoint off, and the next local runs had a worst window of 16 to 27 ms.

That was not the whole cause: on a machine like the one above, five of six runs still broke the limit afterwards. The larger
part was that purges were not paced ([purge-batching.md](purge-batching.md#pacing)).

## 0.1.0 as it was released

Machine A was an idle virtual machine with 32 EPYC cores, one run each. Machine B is the slower kind that the table above and
[docs/performance.md](../docs/performance.md) use, three runs each.

| | Searches a second | A CPU-second, in the burst | With no erasures | Worst p99, ms |
| --- | --- | --- | --- | --- |
| A, 64 dimensions | 60,000 | 6,399 | 9,298 | 16 |
| A, 384 dimensions | 45,000 | 5,073 | 7,433 | 27 |
| A, keyword | 45,000 | 6,010 | 10,979 | 16 |
| A, hybrid | 25,000 | 3,101 | 4,762 | **124** |
| B, 64 dimensions | 60,000 | 4,838; 5,798; 5,844 | 6,749; 6,396; 7,162 | **372**; 46; **84** |
| B, 384 dimensions | 50,000 | 4,139; 4,158; 4,959 | 5,065; 5,562; 6,478 | **929; 2,058; 70** |

## 0.1.0 and the version after it

`efface bench --calm-s 10`, alternately on machine B, three runs each. Bold runs are not valid.

| | 64 dimensions, 60,000/s: 0.1.0 | `e439ebf` | 384, 45,000/s: 0.1.0 | `4a2d97b` |
| --- | --- | --- | --- | --- |
| Searches a CPU-second, in the burst | 5,545; 5,630; 5,671 | 6,007; 5,781; 5,771 | 4,174; 4,130; 4,362 | 4,366; 4,473; 4,737 |
| The same, up to the last summary | 5,223; 5,311; 5,452 | 5,732; 5,486; 5,519 | 4,031; 3,875; 4,160 | 4,382; 4,497; 4,783 |
| The same, with no erasures | 7,217; 7,024; 6,882 | 7,473; 7,599; 7,844 | 5,371; 4,919; 5,482 | 6,559; 5,747; 6,505 |
| Worst window's p99, ms | **56; 152**; 25 | 22; 20; **52** | 43; **643**; 21 | 22; 20; 19 |
| p50, ms | 5.9 to 6.0 | 10.0 to 10.7 | 6.8 to 7.4 | 10.1 to 10.9 |
| `blocked` p99, ms | 43 | 46 to 48 | 44 to 47 | 45 to 46 |
| Write p99, s | 1.2 to 1.4 | 0.07 to 0.08 | 2.1 to 2.4 | 1.1 to 1.3 |
| Last certificate after the burst, s | 19 to 21 | 27 to 31 | 23 to 26 | 38 to 42 |
| Last summary after the burst, s | 35 to 41 | 44 to 52 | 37 to 38 | 44 |
| Cached searches a CPU-second, thousands | 13.1; 13.1; 11.5 | 9.6; 14.5; 12.1 | 10.0; 10.1; 10.5 | 8.4; 11.2; 12.9 |

The main figure rose by 3% and 7%. Part of that is only the longer window: a later last certificate spreads the burst's
fixed cost over more searches. The calm rate, which has no such effect, rose by 8% and 21%. The price was 4 ms of median
latency and later certificates. At `4a2d97b` rebuilds could start during a long purge, so its window holds most of their cost.

Of the other calls, the rebuild of a million chunks changed most: from 24 s to
37 s, now that it takes one replica on a node at a time. The keyword, hybrid and other calls' figures are of `1585b4e`.

## On a crowded host

The runs at 384 dimensions were repeated once rebuilds waited for the purge again. This time the host reported that the
virtual CPUs waited for it, far more than the 3 to 114 s in the twelve runs above. So they do not show what that change gained.

| In order | CPUs waited, s | In the burst; calm | Worst p99, ms | Timed out | Valid |
| --- | --- | --- | --- | --- | --- |
| `6f2ff30` | 2,378 | stopped after 270 s | | | no |
| The same, beating only from 14 requests a beat | 624 | 4,366; 5,549 | 36 | none | yes |
| `6f2ff30` | 2,104 | 4,113; 5,503 | 2,229 | 12% | no |
| `6f2ff30` | 1,958 | 4,031; 5,604 | 2,207 | 14% | no |

The one valid run had the least waiting, so it says nothing for its beat. A crowded host may also be what overloaded the
runs in [purge-batching.md](purge-batching.md#every-3-s-against-one-pass).

## The third release

All on idle 32-core EPYC virtual machines. Each pair alternated on one machine, and pairs ran on different ones, so only the
two sides of a pair compare. `e2178d0` is the previous release.

`efface bench --calm-s 10 --rate 60000`, at full size. All six runs were valid, and
[a later section](#vector-search) has their other figures.

| | `e2178d0` | `a243ea4` |
| --- | --- | --- |
| Searches a CPU-second, in the burst | 5,893; 6,175; 6,094 | **5,211; 5,146; 5,405** |
| The same, with no erasures | 7,503; 8,370; 7,442 | 5,769; 8,450; 4,897 |
| Server cores in the burst | 10.2; 9.7; 9.8 | 11.5; 11.7; 11.1 |
| Worst window's p99, ms | 18.8; 18.2; 18.2 | 19.2; 16.3; 16.3 |
| `blocked` p50, ms | 27; 27; 28 | 35; 34; 34 |
| Write p99, ms | 72; 72; 78 | 93; **338; 579** |
| Last certificate after the burst, s | 29; 28; 27 | **48; 41; 50** |
| Seconds that the CPUs waited for the host | 96; 1; 1 | 3; 3; 3 |

The median fell by 14%, and the ranges do not overlap. The later last certificate lengthens the window, which flatters the
new figure. We did not isolate the cause. The index was rebuilt between the two, and a cluster now takes its first snapshot
60 s after it is founded. That is about when the calm phase runs, and may explain its spread. Neither was timed apart here.

Two earlier pairs used `--scale 0.25 --rate 30000 --calm-s 10`, both with the old index.

| | `e2178d0` | `7dd4509` | `5205412` | The same with searches packed on few processes |
| --- | --- | --- | --- | --- |
| In the burst | 4,704; 5,167; 5,158 | 4,374; 4,781; 4,814 | 4,217; 4,286; 4,510 | 5,175; 4,669; 4,815 |
| With no erasures | | | 7,599; 8,294; 8,819 | 11,710; 9,724; 10,134 |
| p50, ms | | | 7.1 to 7.4 | 8.3 to 8.6 |
| Worst window's p99, ms | | | 13.9 to 14.8 | 15.1 to 16.3 |
| `blocked` p99, ms | 41 | 46 to 48 | 48 | 47 to 52 |
| Write p99, ms | | | 91; 109; 93 | **579; 254; 697** |
| Last certificate after the burst, s | | | 7 to 9 | 8 to 9 |

So 7% was lost before the index changed. Packing gained 12% at that rate, and came with slow writes. Background work's
share was changed after that pair, but two of the three full runs still have slow writes. The first pair was valid. The second's
verdict was cut from the saved output; it had no leak, lost write or failed search.

## What the fixes of the fourth release cost

`efface bench --scale 0.1 --rate 20000 --calm-s 5 --burst-s 20`, against 1d888f0, three alternating valid runs each. Each row is from
another machine of one kind, and gives the ratio of the medians. The next section has the runs of the last.

| Commit | Searches a CPU-second | CPU for the whole run | Ingest |
| --- | --- | --- | --- |
| 13d10cf | 0.80 | | 0.62 |
| d9ed2dc | not kept | 1.27 | 0.62 |
| e7822c9 | not kept | 1.18 | 0.72 |
| fda6879 | 0.69 | 1.32 | 0.62 |

The last two commits differ in nothing that this job runs often, so a tenth between rows is the machines' doing. The loss was not traced to single fixes.

## What the fixes of e656f5a cost

`efface bench --scale 0.1 --rate 20000 --calm-s 5 --burst-s 20`, a tenth of the reference size, three runs each, alternating. All six
were valid. The loss has not been traced to single fixes.

| | fda6879 | 1d888f0 |
| --- | --- | --- |
| **Searches a CPU-second, in the burst** | **4,265; 3,882; 3,929** | 5,174; 5,656; 5,667 |
| The same, with no erasures | 7,336; 6,608; 6,531 | 10,448; 12,124; 11,168 |
| p99 of the burst's worst 10 s, ms | 14.5 to 15.6 | 13.1 to 14.4 |
| Recall@10, large and small tenants, at least | 0.990, 0.996 | 0.976, 0.983 |
| Request to `blocked`, p99 ms | 27 to 29 | 26 to 28 |
| Write p99, ms | 118 to 142 | 64 to 95 |
| End of the burst to the last certificate, s | 3 | 2 to 3 |
| Ingest, thousand chunks a second | 64 to 70 | 98 to 126 |
| CPU for the whole run, with its load generator, s | 409 to 421 | 315 to 362 |

The other costs, as they stood in that release:

- After an older bundle is put in place, the new snapshot waits for its purge. For up to 30 s after a serving process was full, it may take an eighth fewer new calls.
- The first snapshot after the upgrade writes everything. A snapshot leader that hangs a second time, or in slow places, may hold erasures for up to 72 s.
- After a restore or a `give-up`, a tenant with recipes reads its first shard's records once more, and may rebuild summaries of edited records.
  Each batch of new records on a spread tenant's other shards then asks its first shard, also after `--trust-disk`.
  After any of the three, the first write to each older record counts as an edit, even if it only adds a chunk.
- After `--trust-disk`, a tenant that was ever spread waits until all its shards take writes.
  Erasures wait for the merge of a folder that comes late, for up to `evict_after_s`. A shard whose replicas have moved since the backup may wait for its other members.
- A `give-up` gets 503 until a node that has just died counts as away. After `reembed`, a failed build is listed only once its text has been embedded.
- A nearly full node gets a vote only where a majority needs it. Until one has room, a cluster with a dead voter is not healthy.
- A long search waits for its turn, and is not cached.
- A search reads up to 32,768 alike vectors from disk, and is `partial` if there are more. A token's first write in a minute that gets `erased` waits for the log.
- Each commit takes one more `fsync`, and a write of new records one more round trip. A write that adds subjects is stored twice.
  Each item keeps about 25 more bytes.
- With snapshots, `blocked` waits for one more write to their place, and their purge reads every file's index: 5.1 CPU-seconds for
  one erasure in a million records, up from 0.8.
- A vector search scores more rows in full, most of all where vectors are alike or a filter drops the nearest. A keyword search
  takes about twice as long from an update until the next purge.
- A hybrid search takes 1.2 to 1.8 times as long in the index. A token's first look-up or refusal in a minute waits for the log.
- After a start of all nodes, a shard answers when its second replica has loaded, or its third from five nodes up.
- With an outside etcd, every node syncs every entry.
- Once its shards go on without a nearly full node, their erasures wait until it has room or is revoked.
- A removal takes about two seconds more for each voter, which starts its etcd again.
- With no shared bundle, an erasure takes one more round trip to the voters, and from 11 nodes up reads need a majority of all nodes.
- A batch of over 4 MiB, or with much text that is not ASCII, is committed in parts. Tickets with over 256 addresses take longer to store.
- While a range moves, a keyword search takes about 2 ms more for each million chunks on the shard with the second copy. One over
  several nodes takes a second round where many hits tie.

## What the changes to recovery cost

`efface bench --dim 384 --rate 45000`, with one benchmark for both sides, three runs each, alternating on an idle machine of 32
cores. Before is bf676fb, which is e656f5a with the [recall target](vector-index.md#a-recall-target-above-1) mended. After is 305adea,
with the changes to recovery, revisions and deletions, changes of model, and the wider search for near ids and mentions.
All six runs were valid, and no search failed.

| | Before | After |
| --- | --- | --- |
| Searches a CPU-second | 3,822; 3,497; 3,708 | 3,231; 3,336; 3,374 |
| The same, with no erasures | 6,312; 5,745; 6,054 | 5,559; 6,918; 6,262 |
| The burst above calm, CPU-s | 418; 453; 423 | 525; 629; 554 |
| Of that in the stores; the servers | not reported | 387, 393, 379; 31, 131, 69 |
| `blocked` p99, ms | 58; 64; 59 | 61; 63; 63 |
| Write p99 in the burst, ms | 1,547; 1,159; 1,251 | 1,388; 1,901; 2,246 |
| Ingest, thousand chunks a second | 45; 49; 63 | 44; 58; 50 |
| Idle cores; a write, ms | 0.42, 0.41, 0.99; 16, 20, 5 | 0.76, 0.70, 0.94; 11, 11, 7 |

The main figure fell by a tenth, and the burst accounts for that: it costs about 130 CPU-seconds more by the medians. The cause has not been
traced. The first suspect is the count of summaries that will be rebuilt, which now reads each reached summary on every replica. The second
is the purge of snapshots by the records that the log says were reached.

The idle step varied from 0.4 to 1.0 cores on both sides, while idle and writes together stayed at 1.2 to 1.4. So `write_cpu_ms` is too noisy
to judge a change by. Some periodic work falls into the 10 s of nothing; it has not been identified.

## After the work on the store and the request path

c570753 and 1f8561f ran alternately on an idle machine of 32 cores, under the later commit's `efface bench --dim 384 --rate 45000`. All nine runs were valid.

| | c570753 | 1f8561f, plain HTTP | 1f8561f, the stream |
| --- | --- | --- | --- |
| Searches a CPU-second | 3,147; 3,196; 3,236 | 3,827; 3,819; 4,255 | 4,152; 4,595; 4,743 |
| A search, µs | 146; 155; 121 | 123; 134; 123 | 124; 107; 111 |
| A write, ms | 19; 21; 18 | 16; 16; 15 | 21; 24; 15 |
| The burst, CPU-s | 573; 506; 648 | 457; 417; 354 | 348; 306; 305 |
| of which the stores | 398; 392; 393 | 245; 239; 222 | 244; 210; 189 |
| the servers | 69; 3; 146 | 147; 112; 72 | 38; 32; 57 |
| the log, etcd and the steward | 105; 109; 108 | 63; 65; 59 | 64; 63; 59 |
| Search p50; worst p99, ms | 10; 19 to 25 | 13 to 14; 27 to 41 | 14; 29 to 37 |
| Searches that failed, % | 0; 0; 0 | 0.0001; 0; 0 | 0.048; 0.009; 0 |
| `blocked` p99, ms | 65; 66; 65 | 92; 91; 92 | 91; 90; 90 |
| Write p99 in the burst, ms | 316; 1,043; 1,627 | 103; 111; 127 | 128; 118; 107 |
| Ingest, thousand chunks a second | 33; 47; 48 | 65; 65; 70 | 55; 55; 67 |
| Disk, bytes a chunk | 1,865 | 2,140 | 2,140 |

The median rose by 1.20 times over plain HTTP, and by 1.44 with the stream. Most of the gain is the burst's. It was paid for in latency, by longer
beats and by entries that are further apart. A streamed search took 60 µs in a small cluster at 4,000 a second, and takes nearly twice that here.
That difference has not been traced, nor has the cause of the stream's failed searches.

## Beside Qdrant at full size

At ead3147, three runs gave 3,976 to 4,483 searches a CPU-second over HTTP and 4,462 to 5,063 on the stream. At 1f8561f, on another machine,
they had given 3,819 to 4,255 and 4,152 to 4,743. The two versions were not run alternately, so the difference proves no gain.

**We had aimed at the wrong mark.** We took Qdrant's rate to be about 5,100, which is that of its plain setting. With quantisation it made
6,558 to 6,832 in the same runs. Twice that leaves 75 µs for each search, writes and the burst included, and a streamed search alone takes 94 or more.

The one run that was not valid also waited longest for the host's CPUs: 62 s, against 2 to 11. We have not shown that to be the cause.

These are the runs of `efface bench --dim 384 --rate 45000` at ead3147. The second over HTTP was not valid.

| | Plain HTTP | The stream |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **4,029; 3,976; 4,483** | **4,725; 4,462; 5,063** |
| That, over Qdrant's engine in the same round | 0.61; 0.60; 0.66 | 0.72; 0.68; 0.74 |
| Searches a CPU-second with no erasures | 5,190; 5,470; 6,790 | 6,868; 7,734; 7,858 |
| CPU time of a search, µs | 123 to 164 | 94 to 114 |
| CPU time of a write of 40 chunks, ms | 16 to 20 | 20 to 22 |
| CPU time of the whole burst, s | 225 to 307 | 268 to 384 |
| p50; p99 of the worst 10 s, ms (limit 50) | 13 to 14; 27 to 49 | 14; 28 to 39 |
| Recall@10, large and small tenants, at least | 0.979, 0.993 | 0.979, 0.992 |
| Request to `blocked`, p99 ms (limit 100) | 77; **111**; 77 | 77 to 79 |
| Write p99 during the burst, ms | 97 to 114 | 100 to 109 |
| Start of the burst to the last certificate, s | 91 to 96 | 88 to 98 |
| Rebuilds for each summary | 1.05 | 1.05 |
| Ingest, thousand chunks a second | 54 to 74 | 67 to 74 |

Qdrant's engine ran between those runs, in process on one core, with no replicas, writes or erasures, and tuned to a recall of 0.95.
The ratios are to its better setting, 8-bit quantisation, which made 6,558, 6,593 and 6,832 searches a CPU-second at best. Without
quantisation it made 5,404, 5,604 and 5,422.

The later changes to the request path were timed alternately on 600,000 chunks, with a shorter burst. They gave 4,445 to 4,681
searches a CPU-second against 4,312 to 4,668, which shows no gain. **Two of their three runs were not valid,** with a worst p99 of
1,410 ms on a crowded host and 126 ms for no known cause. The three runs without them stayed within 27 ms
([journal](search-budget.md)).

**Release 0.2.0 missed the limit on search latency.** Two runs of this workload over HTTP gave 3,832 and 4,382 searches a
CPU-second. Neither was valid, since the p99 of the worst 10 s was 176 and 143 ms. No search failed. One run of the previous release,
e656f5a, on the same machine gave 2,772, and was not valid either: its p99 was 53 ms, and 0.8% of its searches failed.

## Latency through a burst, before 0.2.0

![Search latency in each second of a burst of erasures](burst.svg)

`benchmarks/plot_burst.py` drew this from a run of a development build of 0.2.0, at 21,000 searches a second over HTTP, under a profiler and on a
machine that did other work too. **That run was not valid:** the p99 of its worst 10 s was 126 ms. No search failed.

## Figures of earlier releases

These are of 1d888f0 or, where they say so, of e2178d0, on idle virtual machines with 32 EPYC cores. They were counted up to the
last certificate, and not over 90 s.

### Vector search

`efface bench --calm-s 10 --rate 60000` on 4M × 64, three runs each, alternating with e2178d0. The last column
is from another day, with `--dim 384 --rate 45000` on 2M chunks. All nine runs were valid: none leaked, lost a write or failed
a search. [The journal](#the-third-release) has the other runs.

| | 1d888f0 | e2178d0 | e2178d0, 384 |
| --- | --- | --- | --- |
| **Searches a CPU-second, in the burst** | **5,211; 5,146; 5,405** | 5,893; 6,175; 6,094 | 4,366; 4,473; 4,737 |
| The same, up to the last rebuilt summary | 5,264; 5,212; 5,449 | 5,744; 5,968; 6,059 | 4,382; 4,497; 4,783 |
| The same, with no erasures | 5,769; 8,450; 4,897 | 7,503; 8,370; 7,442 | 6,559; 5,747; 6,505 |
| p99 of the burst's worst 10 s, ms (limit 50) | 19; 16; 16 | 19; 18; 18 | 22; 20; 19 |
| p99 with no erasures, ms | **58**; 15; 16 | 18; 16; 17 | |
| p50, ms | 9.1 to 9.3 | 9.7 to 10 | 10 to 11 |
| Recall@10, large and small tenants, at least | 0.974, 0.983 | 0.978, 0.982 | 0.975, 0.982 |
| Request to `blocked`, p99 ms | 52 to 54 | 45 to 46 | 45 to 46 |
| Write p99, ms | 93; **338; 579** | 72 to 78 | **1,100 to 1,320** |
| A write is searchable, p99 s | 0.02 | 0.02 | 0.02 |
| End of the burst to the last certificate, s | 41 to 50 | 27 to 29 | 38 to 42 |
| Rebuilds for each summary | 1.04 | 1.04 | 1.05 |
| A bystander goes without a summary, median s | 91 to 94 | 86 to 89 | 90 to 91 |
| The person in 500 summaries has them back, s | 3.1 to 3.7 | 3.0 to 3.1 | 4.0 to 4.5 |
| 8,000 targets in one call, s | 0.13 to 0.31 | 0.10 to 0.12 | 0.11 to 0.12 |
| Bytes written for each byte erased | 1.15 to 1.22 | 1.12 to 1.17 | 1.04 |
| Memory and disk, bytes a stored chunk | 860 to 864, 492 | 845 to 854, 488 | 1,874 to 1,912, 1,853 |
| Repeated searches from the cache, a CPU-second | 18,100 to 21,600 | 8,500 to 14,800 | 8,400 to 12,900 |
| Ingest, thousand chunks a second | 174 to 206 | 142 to 247 | 84 to 91 |

**The main figure is 14% lower than that of e2178d0,** and certificates, `blocked` and the slowest writes take longer.
Which change costs what has not been measured, nor why the rate with no erasures varies so much. Summaries stay away that
long because their rebuilds wait for the burst and its purge to end, which is why nearly each is rebuilt only once.

Three more runs at 384 dimensions fell on a crowded host, which kept eight of the machine's cores waiting on average. **None
was valid:** one did not finish in 270 s, and in two 12 to 14% of the searches timed out. Those two leaked and lost nothing
([journal](#on-a-crowded-host)).

### Keyword and hybrid search

Release e2178d0: one run each of `python benchmarks/timeline.py --calm-s 10` with `--rate` and `--mode`, on 4M × 64. Both were valid.

| | Keyword, 45,000 a second | Hybrid, 25,000 a second |
| --- | --- | --- |
| **Searches a CPU-second, in the burst** | **5,762** | **2,856** |
| The same, with no erasures | 8,403 | 3,798 |
| p50; p99 of the worst 10 s, ms | 8.1; 16 | 9.7; 20 |
| Write p99, ms | 637 | 88 |

### Against the peers

Searches a CPU-second. Each peer's figure is its best of all runs, with one node and no writes or erasures; Qdrant has no
network either. The ratios are those of e2178d0, which then gave 5,781 at 64 dimensions. Qdrant had no
quantisation here; [later ratios](timing-040.md#beside-qdrant) are lower. [The journal](peers.md) has the tuning and the other runs.

| | Vector, 64 | Vector, 384 | Keyword | Hybrid |
| --- | --- | --- | --- | --- |
| PostgreSQL, with pgvector or full text | 1,330 | 2,030 | 571 | 368 |
| **efface over PostgreSQL** | **4.3** | **2.2** | **10** | **7.8** |
| Qdrant's engine, in process | 4,965 | 4,557 | | |
| **efface over Qdrant** | **1.2** | **1.0** | | |

Qdrant ran alone on the same kind of machine as efface. PostgreSQL ran on another 32-core EPYC virtual machine, on which
efface 0.1.0 was 14 to 22% faster than here and Qdrant, among other work, up to 17% slower.

### Targets

| What | Target | |
| --- | --- | --- |
| Against PostgreSQL, all four searches | 2 times | met by e2178d0, narrowly at 384 dimensions; not measured again |
| Against Qdrant's engine | 2 times | **missed**: 0.6 to 0.7 at ead3147 |
| The burst's rate over the calm one | 0.85 | **missed**: 0.61. Two runs gave 0.90 and 1.10 only because their calm rate was low |
| 60,000 searches a second on one machine | p99 under 25 ms | met in the burst; **missed** in one calm phase of three |
| The gate and its round | under 5% of CPU, and 1 ms | **missed** under load, where a request waits for a beat |
| Request to `blocked`, one target | p99 under 20 ms | **missed** during the burst |
| 8,000 targets in one call | 1 s | met |
| End of the burst to the last certificate | 60 s | met |
| Rebuilds for each summary | 1.5 | met |
| The person in 500 summaries has them back | 5 s | met |
| Ingest at 64 dimensions | 300,000 chunks a second | **missed** |
| A write is searchable | p99 under 1 s | met |
| Failover of searches, erasures and writes | 1 s, 2 s, 5 s | **missed** in 4 of 24 faults ([below](#when-a-node-fails)) |

Why the misses, by profiles of e2178d0:

- **A search** among 600,000 chunks spends under a third of its CPU in the index. A quarter goes to Linux, mostly to send
  the reply, and the rest to Python, in no one place ([journal](search-path.md)). Qdrant's figure includes no HTTP.
- **The burst** adds about 1.2 cores while erasures arrive, for etcd, the log and applying tombstones. Its purge then
  costs about 100 CPU-seconds. Neither shrinks as search gets cheaper.
- **`blocked`** waits up to 25 ms in a burst so that erasures share log entries, which saves about a core
  ([journal](control-log.md)).
- **The round** is cheap because requests wait to share it. A busy serving process takes them up every 6 ms. An idle one
  does so at once, and its round takes 0.1 ms ([journal](freshness.md)).
- **Ingest** costs each replica about 20 µs a record to store and index, besides decoding and replication
  ([journal](catalog.md)).

### When a node fails

`python experiments/benchmarks/failover.py --share 0.6 --repeats 1 --nodes N` kills, freezes, cuts off and destroys the largest minority,
once each, and probes the other nodes every 20 ms. It ran twice for each size, with all nodes on one machine's ext4 disk,
shortly before the index of 1d888f0 was merged.

The load is that of `efface chaos`: reads, writes and erasures on little data, with two serving processes a node. Its peak is
the rate that more clients no longer raise. The cluster set it: the clients were under a quarter busy, and the machine at most
38% with three nodes and 83% with more. A failed node's share of the load does not move to the others.

The table gives the worst of eight faults: the time until the last probe that failed or took over 250 ms. In brackets is the
longest that a tenant waited for any such call to succeed.

| | Target | 1 of 3 | 3 of 7 | 4 of 9 |
| --- | --- | --- | --- | --- |
| Peak, thousand calls a second | | 14.7; 17.9 | 24.4; 22.5 | 26.0; 24.8 |
| Load, as a share of it | 60% | 55%; 55% | 63%; 65% | 64%; 55% |
| Search, s | 1 | **4.7** (0.17) | **1.7** (0.19) | 0.47 (0.21) |
| Erasure, s | 2 | 1.1 (0.81) | **2.4** (0.84) | 1.4 (0.94) |
| Write with two replicas left, s | 5 | 2.6 (2.6) | **7.7 (7.7)** | 3.3 (3.3) |
| Write with one left, which waits for a copy, s | | | 10.1 (10.1) | 9.7 (9.6) |

Each bold figure is one fault, and the other 20 met all three targets. The 4.7 s is a single search that was refused with
429, as one also was with no fault. The 1.7 s and the 2.4 s came with three nodes frozen, and the 7.7 s with three cut off.
At 71 to 89% of the peak, single searches failed or were slow in every run, and writes missed their target twice
([journal](failover.md#at-a-share-of-the-peak)).

### Other calls

`python benchmarks/calls.py`, medians of one run of e2178d0.

| | 100,000 chunks | 1 million |
| --- | --- | --- |
| Get a record; a summary, ms | 0.9; 2.5 | 1.1; 3.4 |
| Suggest, ms | 0.8 | 1.0 |
| Lineage of a person; of the one in most summaries; a preview of 100, ms | 2.1; 2.9; 13 | 4.6; 12; 28 |
| Status; a list of 100; a certificate, ms | 0.7; 2.6; 1.7 | 1.1; 3.6; 2.4 |
| Lease 10 jobs; complete them, ms | 5.2; 8.9 | 5.7; 11 |
| Snapshot; rebuild of every replica, s | 1.0; 4.5 | 6.0; 37 |
| Restart one node; all, until healthy, s | 3.7; 4.2 | 7.7; 8.1 |

A rebuild takes one replica on each node at a time, however many cores are idle.
