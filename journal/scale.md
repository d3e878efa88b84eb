# Running on separate machines

The machines were virtual, with tunnelled networking (a round trip of up to 3 ms) and processors of varying speed. The
figures are in [the earlier figures](earlier-scale-figures.md). This page has every run and what limited it.

## Runs of `efface bench`

All had 16 dimensions and TLS. The first two used an earlier search path and four serving processes a node.

| Machines | What | Outcome |
| --- | --- | --- |
| 6 | 1,067 erasures | Valid: 505 searches a CPU-second, 892 calm |
| 6 | Then 8,000 erasures as round 1, and the largest tenant leaving | **Not valid**: 39,413 "leaks". A round takes all earlier rounds to have erased as many people as it does, so it counted 6,933 whom nobody had erased. The options were wrong; the run proves nothing |
| 6 | 1,067 erasures and the largest tenant leaving | Valid: 579, 908 calm |
| 45 | Load stage | **Stopped by us** in a storm of failovers, below. The summaries were then posted with two calls at a time for each large tenant |
| 45 | 8,000 erasures and the largest tenant leaving | Valid: 534, 585 calm |
| 45 | The same cluster: a zone destroyed, a backlog, a rebuild | **Failed**, below |
| 45 | A new cluster with both fixes and no summaries: load stage, 864 calls in flight | **Failed** at a third of the data: callers got 429 until their 20 s of retries ran out. It loaded with 504 in flight. A crowd on one local shard fails in the same way; [crowds.md](crowds.md) has the fix |
| 45 | That cluster: a zone destroyed and a backlog, with no rebuild | **Not valid**: search p99 86 ms, `blocked` p99 3.1 s. `efface chaos` passed |
| 45 nodes on one machine | `1585b4e`, 20 million chunks: a zone frozen, a backlog, a rebuild | **Stopped by us**, stalled: [below](#a-stall-on-one-machine) |
| 6 | `4a2d97b`, and from here on four summaries a record and a full snapshot: 1,067 erasures and the largest tenant leaving | Valid: 441, 717 calm |
| 45 | `4a2d97b`: a zone destroyed, a backlog, a rebuild, the largest tenant leaving | **Not valid**: search p99 93 ms, `blocked` p99 174 ms. `efface chaos` passed |
| 45 | `4a2d97b`, other machines: 8,000 erasures and no fault | **Not valid**: 61 ms and 112 ms |
| 45 | That cluster, restarted on `6f2ff30` with two constants changed: 8,000 more, and the largest tenant leaving | **Not valid**: 122 ms and 169 ms |

The valid runs at 579 and 534 were of the same commit, before the fixes for the failovers and the spares. A small snapshot
existed in both, so the archive had to sign too.

## Half the stores were idle

With two nodes a zone, nodes took shards in turn, and a shard's store is its number modulo `stores`. Each node got only
even or only odd shards, and two of its four stores ran at 100% while the others did nothing. Shards are now numbered
with that in mind: no store has more than 3 of a node's 8, where one could have all 8. We expected ingest to double. It
stayed at 0.2 million chunks a second, so something else, probably the 96 calls in flight, was the limit.

## A crowd of calls deposed its own primary

The 45 machines took 200 million chunks in 160 s. Then 864 callers posted summaries, 20 of 200 parents in a call. Calls
for small tenants ended and those for the largest piled up. Each took a step in every turn of one store's loop, so a turn
outlasted the 2 s after which a backup takes over. There were 146 attempts to take over in four minutes, and almost no
summary was accepted.

It went on for over 90 s after those callers were stopped. Calls for parents on other shards followed every new term with no
deadline, arrived at each new primary together, and deposed it: two nodes made 58 of the attempts. (This
is our reading of profiles and the code.)
Comparing a slice after each failover made it worse, as every 100,000 marks cost a walk over all 4 million heads.

Now four such calls of a tenant work at once, the calls between shards take a turn each, and no call follows failovers
for more than 17 s. The fix is tested in the simulation; the crowd was not repeated on 45 machines. The walk remains.

## One core builds a tenant's summaries

With two calls at a time, 22,000 summaries took 453 s for the largest tenant and 11,000 took 258 s for the next, while 44
machines idled. The other 49,988 tenants' took about two minutes. This is why the runs have one summary a record: four
would have taken half an hour. In the burst, the last rebuild came 25 s after the last certificate.

## A round for nearly every search

30,000 searches a second made 24,500 freshness rounds, and 4,000 made 3,540. At 220 searches a second for each serving
process there is little to share a round with. A search then costs 1.1 ms of CPU on 6 machines and 1.7 ms on 45, where
the index took 7% of a serving process's samples and the event loop, with its sockets and TLS, 42%. One round for a whole
node would be shared three times as widely. It was not built.

## A zone lost, with a backlog and a rebuild

This section and the next two are of version 0.1.0.

All 15 machines of a zone, two control nodes among them, were destroyed 10 s before the burst. 8 million chunks without
vectors were being written, `efface chaos` ran beside the load, and a rebuild was running from a snapshot that was taken
when the cluster held 25,000 chunks.

| Seconds after the loss | |
| --- | --- |
| 135 | The lost nodes were being revoked (`evict_after_s` was 120) |
| 330 | One node held 44 million chunks, where the mean was 20 million |
| 490 | The backlog, 1.1 million jobs at its deepest, was done |
| 510 | 366 erasures were still open, and the rebuild had done 10 of 120 shards. We stopped the run, so `efface bench` gave no figures |

**Spares.** Each shard started at its own place in one list of nodes, so the third that started in the lost zone all
ended on the first node after it. That node, which also took over the control chores, got about 40 of the 120 new
replicas. Each shard now has its own shuffle.

**Not explained.** The open erasures waited for a copy of the second largest tenant's first shard, which had not ended
after five minutes. The overloaded node was a holder of that shard. A living node that had been catching up on it was revoked for
the receipt that it owed, which the short `evict_after_s` allows.

**`efface chaos` failed.** The cluster was not healthy 120 s after the load ended, and 536 checks found an erasure still open.
It then also asked the destroyed nodes, and counted their silence as lost writes (127,500 = 4,250 records x 2 reads x 15
nodes), erased bystanders and missing summaries and proofs. Of 3.2 million replies none leaked, and the 30 living nodes
returned every kept record.

**A rebuild is slow and cannot be cancelled.** It does four shards at a time whatever the cluster's size, which is 100
minutes for 120 at this pace, and the cluster is not healthy meanwhile.

## A zone lost again

With the spares shuffled, the fullest node held 27 million chunks where the mean was 19 million, and the cluster was healthy
195 s after the loss. This run was lighter: no summaries, no rebuild, and half the backlog. What is left:

- **Balancing holds up erasures.** 400 erasures of one spread tenant waited over two minutes after all others, for new
  replicas of its shards, which the balancer kept starting. A new holder must sign for every open erasure. The same tenant was
  the one left open in the failed run. Starting no move while an old erasure is open should cure it, and was not built.
- **`blocked` took 3.1 s at p99** and 72 ms at the median. That is the client's limit for connecting, so it probably
  kept trying machines that were gone. Searches use the benchmark's own connections, which pass over such a node.
- **Search p99 was 86 ms** in the worst 10 s, while 30 machines copied 120 replicas and three witnesses answered every round.

## Snapshots pass through one process

1.4 million chunks took 14 s. A snapshot of 200 million would have taken over half an hour, so none was made.

## A zone lost, with everything running

At `4a2d97b` the run that had failed came to its end: no leak, no lost write, no failed search in the burst, and every
certificate after 572 s. `blocked` p99 fell from 3.1 s to 174 ms, now that clients probe for dead nodes. A snapshot of 200
million chunks took 322 s and 50 GB.

- **Pacing the copies tripled the repair**, from 195 s to 580 s, and search p99 was no better: 93 ms against 86, under a
  heavier load. It was as high in the 10 s before the loss, with only the backlog and the rebuild running. So the copies are
  not the main cause of the worst windows. Embedding does not give way to searches, and is the next thing to try.
- **All of a node's copies take turns, so they all end late.** The first ended after about 220 s and most after 300 s. A lost
  node is revoked only when all eight of its shards are whole, so 7,000 erasures were still open 470 s after the loss.
- **The spares are uneven.** The fullest node ended with 27.7 million chunks, where the mean was 19.1 million. Some nodes
  received seven shards, where the mean is four.

## Latency on 45 machines

With no fault, the median search took 16 ms where version 0.1.0 had taken 7.3 ms, on other machines of the same kind. On 6
machines it was 5.7 ms against 5.6. Medians of single calls from another machine, after the largest tenant had left:

| ms | Idle | At 30,000 searches a second |
| --- | --- | --- |
| A TCP connection | 2.2 | 2.1 |
| `/healthz`, which needs no round | 2.8 | 2.6 |
| A tenant's description, which needs a round | 5.7 | 10.6 |
| A search in a small tenant | 7.0 | 11.9 |
| A search in one of the five largest | 16.7 | 18.4 |

So load adds 5 ms, all of it in the round. An idle search in a small tenant already takes as long as the old median, which
suggests a slower network; but the 6 machines, which ran at the same time, show none. The cause was not found.

Wrong guess: that the 8.4 ms between rounds was the cause. Without it the cluster made 16,100 rounds a second in place of
15,500, the median was 15.7 ms in place of 16.2, and the CPU was the same. A round must then take about 7 ms by itself.
Version 0.1.0 made 24,500 a second. That left two suspects: a round asks all five witnesses once it has taken 4 ms, which may feed on itself
on such a network; and the beat of 6 ms, which can start at a few hundred requests a second once rounds take milliseconds.

In the same run, a burst's log entries were at least 5 ms apart in place of 25. `blocked` got slower, from 55 to 67 ms at the
median, though the largest tenant's leaving and replicas on the move may have done that. Neither change was kept.

### Side by side

We took it for a regression, and it was not. On one more set of 45 machines (five of 8 cores, the rest of 3), each version got
a new cluster in turn: 9 million chunks, no summaries, 30,000 searches a second, 2,000 erasures in 15 s. The order was 0.1.0,
before, after, before, after, 0.1.0. One further run of 0.1.0 missed its start time and gave nothing.

| ms | Calm p50 | Burst p50 | Worst p99 | `blocked` p50 | `blocked` p99 | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 15.6, 15.1 | 16.8, 16.7 | 71, 85 | 54, 56 | 98, 104 | no, no |
| Before: `6f2ff30` | 12.5, 15.4 | 15.4, 16.8 | 43, 47 | 55, 58 | 88, 127 | yes, no |
| **After: no beat under 2,000 requests a second, and a hedge after 12 ms** | 12.5, 12.5 | 13.4, 13.0 | 37, 35 | 45, 45 | 75, 85 | yes, yes |

Version 0.1.0 had the same median of 15 ms here, so its 7.3 ms was most likely the machines'. The two changes were tried
together, and we do not know which did more. They were not run with 200 million chunks.

## A stall on one machine

45 nodes shared 32 cores with other work, at a load average of 170 and with memory nearly gone. From about 80 s after a zone
was frozen, almost no new erasure was recorded. Later the leader proposed the same revocation every 5.5 s for 80 s, until we
stopped the run. The cause was not found, and it did not happen on separate machines. Our guess: when etcd takes longer than
the 0.4 s that nodes allow the hub, they all append by themselves, and lose the race for the tip to each other. That has been
[shown and mended](bugs/voters_race_for_a_slow_store.md) since.

## Faults of the harness

| What it did | Now |
| --- | --- |
| Counted destroyed nodes' silence as lost writes if the cluster stayed unhealthy | Asks every node that spoke during the wait. The run still fails, on `cluster_recovers` |
| Reported leaks in a round whose options differed from an earlier one's | Refuses the round |
| Without TLS, kept sending searches to a frozen node, whose kernel accepts connections: 2% timed out | Uses a connection only once it has carried a reply |
| Did nothing for `--fault rebuild` alone | Starts a snapshot |

Left: each part of the load stage reads every node's metrics every 2 s until the servers are idle. With six parts and 50,000
tenants, the 45 machines stayed just above that threshold in one of two loads, and we ended five parts' wait by hand.
