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
