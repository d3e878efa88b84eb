# Running on separate machines

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [scale.md](../scale.md) or rewrote there.

The machines were virtual, with tunnelled networking (a round trip of up to 3 ms) and processors of varying speed. Today's

## 200 million chunks

The last runs of the first table, in full. The machines had 8 cores.

| | 6 machines | 45 machines | 45 machines, second round (a) | 45 machines, a zone lost | Limit |
| --- | --- | --- | --- | --- | --- |
| Shards; tenants; million chunks | 16; 6,667; 26.7 | 120; 50,000; 200 | the same | the same | |
| Searches a second; erasures in 60 s | 4,000; 1,067 | 30,000; 8,000 | the same | the same | |
| The largest tenant leaves | yes | no | yes | yes | |
| Searches a CPU-second, in the burst | 441 | 469 (106%) | 400 (91%) | 455 | 70% |
| The same with no erasures | 717 | 565 (79%) | 556 (78%) | | |
| Server cores in use | 9.1 of 48 | 64 of 360 | 75 of 360 | 66 of 240 | |
| Search p50 and p99 over the burst, ms | 5.7, 12 | 16, 44 | 15, 46 | 18, 53 | |
| Search p99 in the worst 10 s, ms | 14 | **61** | **122** | **93** | 50 |
| `blocked` p50 and p99, ms | 17, 26 | 55, **112** | 67, **169** | 94, **174** | 100 |
| Failed or partial searches in the burst | 0 | 0 | 0 | 0 | 0.1% |
| Recall@10, the lower of large and small tenants | 0.978 | 0.983 | 0.982 | 0.983 | 0.95 |
| Last certificate; last rebuilt summary, s | 73; 99 | 325; 325 | 95; 183 | 572; 635 | 900 |
| Million replies scanned; leaks; lost writes | 0.5; 0; 0 | 10.5; 0; 0 | 6.3; 0; 0 | 19.9; 0; 0 | |
| Million chunks loaded a second | 0.23 | 1.07 | | | |
| Four summaries over each record built, s | 158 | 652 | | 852 | |
| First snapshot, s | 114 | 320 | | 322 | |
| Memory and disk, bytes a stored chunk | 647, 271 | 737, 270 | | 744, 269 | |
| Of that, lineage | 12, 9.7 | 15, 14 | | 15, 14 | 12 |

(a) After a restart of all nodes, while replicas were being moved, and with two changes that were not kept: rounds were not
spaced out, and erasures waited less for a shared log entry.

## With cells and nine voters

45 machines of 3 cores at `6949be1`: 15 million chunks, 10,000 tenants, 30,000 searches a second, 4,000 erasures in 30 s, and the
bundle in a bucket. **None was valid.** None that ended showed a leak or a lost write.

| Run | Searches a CPU-second; calm | Calm p50, p99, ms | Worst p99 | `blocked` p99 | Failed |
| --- | --- | --- | --- | --- | --- |
| One generator | 955; 1,789 | 31, 1,006 | 2,079 | 165 | 0.76% |
| Connections by each node's share | 919; 1,428 | 1,156, 3,253 | 682 | 169 | 0 |
| Three generators, of three processes each | 880; 1,807 | 17, 72 | 347 | 208 | 0.004% |
| A new cluster, with the race for the tip fixed, and the two sound generators | 964; 1,266 | 22, 47 | 86 | 187 | 0 |
| All 45 vote (relays.md) | 609; 1,048 | 33, 90 | 717 | 16,733 | 1.1% |
| `e2178d0`, with 32 connections to each node from each process | 517; 283 | 2,916, 7,140 | 7,504 | 383 | 50% |
| `e2178d0` again, with 10 | Stopped by us | | | | |

**The tail of a second was the generator's.** It gave every node the same number of connections, 24, sized for the mean. Cells put
the largest tenant on three nodes, which get over 1,000 searches a second each, and their searches queued for a connection. With
that mended, no serving process that we looked at was over 45% busy, but the three generator processes were at 95% of a core: with TLS, one cannot
send 10,000 a second here, and now sends 4,000. The third generating machine then lagged by 30 ms at p99, where the others lagged by 3,
and was left out.

**What is left** was not taken apart. A median of 17 to 22 ms fits a beat of up to 12 ms, a round and a round trip. The spacing of rounds is
2.8 ms here, so it is not the cause. The voters were 20 to 55% idle, a fifth of one busy machine's time went to other guests, and the
first voter, which is hub and leads etcd, was found short of a core and relieved. `blocked` has a median of 77 to 94 ms, so its limit is
out of reach here even without a tail. We did not time the bucket's share of it, nor try a shorter beat.

**The burst costs more than the searches.** In the first three runs it took 650 to 790 CPU-seconds above the calm: about half in the
stores, a fifth in the log processes, a sixth in the stewards and a tenth in etcd. Every node applies every entry, and the profiles of
one node were flat. The fourth run began sooner after loading, which probably explains its dear calm phase.

**`e2178d0` gave no comparison.** Its five etcd members used up to 1.8 cores each during a founding of over 100 s. In its first run our generator
lagged by seconds, probably from the connections that we had added. In the second, 409 erasures were open 100 s after the burst, with etcd
unsettled, and we ran out of time.

**A run on 6 machines** at 4,000 searches a second was still being merged when the machines were given up, and its figures were lost.

With all voting, an idle node uses more than the 0.25 cores under which the load stage takes a cluster to have settled, and we ended that wait by hand.
One loader of the first cluster took 204 s where the others took 93, probably for the same threshold.
