# Finding a slow node, and going round it

## The problem

With the first of three nodes 200 ms late, `blocked` had a p99 of 11 s. Status blamed the second node in 58% of the looks, and never the first.
At 100 IOPS, `blocked` took 7 s and all three nodes were blamed in turn. The slow node still appended to the log and the bundle, and led etcd.
The others gave up on it after 0.4 s and appended by themselves, and it then lost every race for the log's tip.
Replication, the log, etcd, the routing of reads and `/readyz` all needed the same answer, and five judgements would have disagreed.

## The verdict

A node judges only itself, as [sick nodes](sick-nodes.md) do, and says so in its heartbeats. A cheap probe can only raise a doubt.
A harder test settles the doubt, and up to three peers take the same test at the same time.

| Option | Why it lost |
| --- | --- |
| Time the real syncs and calls | They stop when the node loses its roles, so it looks well at once and flaps. Rejected by reasoning. |
| Peers accuse a node | A slow node accuses sound ones, which is the fault that we began with. |
| Fixed limits alone | Overload, or one shared disk, would make every node slow. |
| Compare windows of light probes, and keep hard tests for clearing and for doubts | An earlier attempt did so. It had two ways to a verdict, and needed a timer every 50 ms, which cost an idle node 9 ms of CPU a second. It went by the kernel's count of waits for a core, which does not rise while a quota or a host stops the node. |

That attempt's wrong guesses shaped this one.

- **Peers' readings may not be a moment old.** With every link late at once, all five simulated nodes named themselves. Hence the simultaneous tests.
- **Light probes do not find everything.** The clients leave a bad node within milliseconds. A link of 10 Mbit/s was then never named, and a node beside 16 busy loops was cleared after 5 s.
- **Waiting for a core does not show a starved node.** A sound node was named for 80 s under its own background work. Each result now carries the node's own load on the resource, and a node that works it hard is excused.

Wrong guesses of this attempt:

- **That four times the peers' result is enough when all links lose packets.** TCP doubles its wait with each loss, so an unlucky node was named. A link's result is now capped at four times a good one, and so is that of the cores.
- **That a probe could wait 5 s for its answer.** One that was lost in an outage of 3 s then missed the 3 s in which the link was up, and the node was not named before the next outage. A probe now asks again after 1 s.
- **That a node's wait for a core is a rare reason for doubt.** Three idle nodes on two cores always wait for each other, because their timers fire together. Their tests cost each 24 ms of CPU a second. A node now remembers for 30 s at which wait it passed.
- **That a peer's test would show an outage that all had shared.** The first node to be back asked peers whose probes were still under way, and was named in 15 of 16 simulated runs. Such a peer now answers that its own link is bad, and no node was named in 40 runs.
- **That four to six probes a second find a loss of 20% in time.** In 4 of 40 simulated runs the verdict took 5 to 9 s. The kernel's count of resent packets now raises a doubt too.

One outage of over a second names a node. That is on purpose: otherwise its roles would return just before the next outage.

## Going round it

- A slow node ranks last as the appender of the log and of the bundle, and any member takes etcd's lead from it.
- It waits 2 s for the log's appender, where others wait 0.4 s, or it would blame the appender for its own lateness. What it had begun to append is forwarded after all.
- etcd's client asks the members on slow nodes last. It used to stay for 30 s with whichever member had answered first.
- Reads ask slow replicas last. A light read goes to a second replica once it is later than 99% of its kind, but no sooner than after 20 ms, and within a budget of a tenth of the calls.
  A replica is still shunned only after 150 ms, since ordinary late answers would otherwise shun every node all the time. Previews, scans and long searches are not hedged early, because a second copy costs too much.

## Measured

`benchmarks/sick_ward.py --chunks 20000 -- --rate 1500 --write-rate 1000 --erasure-rate 20` ran three times side by side, on five, five and four cores that three nodes with TLS shared with the load.
The disks were images in memory. The first node fell sick. It was the appender of the log and the bundle, a primary and a backup; we did not record whether it led etcd.
The new code includes the handling of slow members. Times are p99s in ms, from 5 s after the onset.

| | Search | `blocked` | Write | Verdict after, s | Before: `blocked` | Before: write |
| --- | --- | --- | --- | --- | --- | --- |
| No fault | 50, 43, 21 | 91, 74, 83 | 107, 71, 112 | | 194, 124, 349 | 184, 180, 544 |
| 100 IOPS | 22, 19, 49 | 92, 68, **159** | 113, 85, 195 | 2.7, 2.5, 2.6 | 1,675, 2,166, 5,041 | 10,693, 10,111, 4,947 |
| 20% loss | 46, **82, 138** | **130, 126, 308** | 171, 122, **354** | 2.9, 2.5, 2.2 | 1,409, 580, 553 | 2,144, 2,182, 2,138 |
| 200 ms late | 19, 17, **87** | 78, 66, **154** | 65, 67, 211 | 2.3, 2.3, 2.4 | 723, 516, 508 | 1,444, 1,323, 1,342 |
| Down 3 s in 6 | **89, 106, 97** | **149, 129, 123** | 103, 115, 146 | 3.8, 3.8, 3.9 | 542, 474, 456 | 2,418, 2,535, 2,461 |
| One core, shared with three busy loops | **201, 127, 112** | **242, 166, 511** | **359, 911, 3,459** | 2.6, 5.7, 8.5 | 383, 622, 645 | 3,875, 2,868, 4,863 |
| Runs a fifth of the time | 28, 39, **52** | 89, 77, 96 | 93, 77, 111 | 3.6, 3.6, 3.5 | 495, 507, 551 | 3,341, 5,204, 5,256 |

No search failed or took over 0.5 s, every answer was right, and no sound node was named. At this load, no search failed before either, since the client already hedged.

The bold figures miss the limits of 50, 100 and 250 ms. The machine was crowded, and old and new ran an hour apart, so only large differences count. Wherever searches missed, the load generator's own lateness
had a p99 of 21 to 163 ms. That may explain the misses, but no run on an idle machine has shown it. The load is not a measured 60% of the peak.
The verdict on a starved node comes late when its peers wait for cores too, because it must be four times worse than they are.

Three more runs had a fifth of those searches, on two crowded cores, with each node sick in turn. `blocked` then had a p99 of 99 to 116 ms with no fault, and 76 to 456 ms in 14 of the 15 faults.
A node that ran a fifth of the time was named after 3.5, 6.3 and 7.2 s. During the fifteenth fault, a loss of 20%, unrelated tests filled the same two cores. The node was **not named within 15 s**, and 5.8% of the
searches took over 0.5 s. We did not trace that. Probably the peers stalled and so excused the node, which is the price of never naming a node for an overload.

**Overload.** Three nodes on two cores were offered 8,000 searches a second beside an import, for 30 s, and nearly all searches timed out. No node was found slow, and there was no failover. Backups were dropped for silence four times.

**Cost.** An idle coordinator process used 8.9 and 10.9 ms of CPU a second, against 6.9 to 7.7 without the probes. For three nodes that is about one CPU-second in the benchmark's 90 s.
Each node also syncs one page twice a second. The routing adds one sample of a latency to each search that is passed to another node, and one comparison to each call of the client. We did not time those.

## Beside busy peers

**A starved node.** Its writes wait for up to 4 s until it is named, so the slow writes above came from a late verdict. A trace of the tests
showed why it is late. Beside three busy loops the node's result was 5 to 7, and its busy peers' 0.4 to 1.6. That is close to four times,
and each narrow miss began the verdict again. A result over 4 now also stands out if both peers pass their own tests. In the simulation,
a node at 5 beside peers at 1.5 is now named within 5 s, which the old rule could never do.

On real nodes the gain is **not shown**. With the load above on four cores, the old code named the node after 2.7 and 3.7 s, and then the new
code after 3.7 and 2.1 s. From 5 s on, the writes' p99 was 163 and 61 ms, and then 59 and 37 ms. At a more crowded time the old code had needed
4.8 and 2.6 s, with 472 and 207 ms. On two cores for all, the peers fail their tests too, and the node is not named.

**A lossy node was not named if its processes keep stalling.** We stopped every simulated node for about 50 ms in each 300. A loss of 20% was then
named within 15 s in none of 16 runs. The peers do not excuse the node, as we had guessed. It passes its own test: a resent ping takes 200 ms,
so it nearly always overlaps a stall, and is discarded. Counting the part of such a trip that came after the stall also named none in 16 runs, and was not kept.
Subtracting the length of both ends' stalls [has cured it](bugs/lossy_node_unnamed.md).

## At the full rate of erasures

`benchmarks/sick_kinds.py --at-once 4 -- --scale 0.15 --burst-s 20 --calm-s 6 --erasures 2667 --write-rate 2000 --rate 2400` ran three times on an otherwise idle
machine of 32 cores, with the disks in memory. Each cluster shared eight cores with its load. The host held cores back in the first two. **None of the 24 runs was valid,**
and there was no healthy run to compare with.

| | Named after, s | `blocked` p99, ms | Worst search p99, ms |
| --- | --- | --- | --- |
| `throttled_cpu` | 3.0; 3.0; 4.6 | 140; 148; 125 | 643; 824; 537 |
| `starved_cpu` | **9.3**; 3.8; 2.1 | 1,091; 95; 130 | 1,227; 516; 209 |
| `few_iops` | 4.9; 2.7; **6.3** | 140; 75; 1,365 | 2,229; 2,414; 247 |
| `narrow_disk` | 4.1; **5.1; 5.1** | 94; 157; 89 | 2,018; 436; 2,229 |
| `lossy_link` | 1.9; 2.1; 2.1 | 127; 196; 110 | 2,018; 2,251; 66 |
| `late_link` | 2.6; 2.5; 2.4 | 74; 72; 146 | 2,614; 143; 1,133 |
| `narrow_link` | 2.7; 2.2; 2.4 | 140; 133; 142 | 1,439; 284; 128 |
| `flapping_link` | 3.9; 3.4; 3.7 | 172; 156; 156 | 2,100; 383; 1,542 |

The seconds in which the misses fell show three causes. The first two have been mended since, and **not timed again** at this load.

- **Searches were slow after the sickness had ended,** in the purge, and the load's own lag reached 380 ms. Each node of the sandbox has an address of its own, so it took
  all eight cores for its own. The three allowed their background work 18 cores. The sandbox now gives each node a third of the cores, and sizes its processes by that.
- **Late erasures came in bunches 15 s apart,** whatever the sickness. That is the period of the recovery log's collector, which runs in the log appender's process.
  It opened a whole segment in one step, at 14 µs a frame and some thousands of frames a round, and an erasure needs dozens of turns of that loop. It now opens 16 frames a step.
- **A verdict that comes after 5 s** leaves the first erasures to the sick node. That is not mended. With 600 chunks written a second, a disk of 1 MiB/s was named only
  after 10 s, since the light probe finds it only once it is congested.

We had suspected the recorder, etcd's leader and the witnesses. After the verdict no run showed any of them holding calls up.
With a third of those erasures, on four crowded cores, one run each was valid for six kinds; `flapping_link` gave 61 and 110 ms, and `narrow_disk` 23 and 107.

A slow node was cleared as soon as its peers' result was a quarter of its own, which their taking its load can cause. It now stays slow down to twice theirs.
