# Finding out that a node is slow

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem
With one node 200 ms late, 89% of looks at the status blamed another node and none blamed it. A slow disk was named in 23 to
94% of looks, and only because its steward missed heartbeats. Replication, hubs, etcd, rounds and `/readyz` all needed the same
answer, and five judgements would have disagreed.

## What was chosen
As for sick nodes, a node judges only itself, and says so in its heartbeats. Its steward times a small sync, pings three
peers and reads the scheduler's counts. A reading must be over a floor, for long enough, and four times the peers'. The verdict is
pushed at once to every process, as `notices.slow`. Slow is not away, so nothing is revoked for it.

| Option | Why not (by reasoning, not by a run) |
| --- | --- |
| Time the real syncs and calls | They stop when the node loses its roles, so it looks well at once and flaps. |
| Peers accuse a node | A sick node accuses sound ones, which is the fault that we began with. |
| The kernel's TCP counters | They ignore a busy loop, which is good, but the simulation could not run them. |
| Fixed limits alone | Overload, or one shared disk, would make every node slow. |

A ping counts only if both stewards were awake throughout, as a 50 ms tick shows. So a frozen, restarted or busy peer blames nobody.

## Wrong guesses
- **That peers' readings could be a moment old.** With every link 200 ms late at once, all five simulated nodes named themselves, since each saw
  its own pings before the others' reports. A verdict now needs a reading that was asked for after the suspicion began.
- **That waiting longer than running shows a starved CPU.** On six machines a sound node was named for 80 s, twice, under its own background
  work, with a network tunnel taking one of its four cores. The wait must now be twice the work, counting all threads' work.
- **That light probes would find everything.** The client leaves a bad node in milliseconds, and the probes then look well. A link of
  10 Mbit/s was never named on six machines, while `blocked` had a p99 of 1.8 s. A node with 16 busy loops was cleared after 5 s. The harder test
  had been only for clearing, and is now also taken in doubt. With doubt at a ping of 100 ms the narrow link was named after 5.3, 5.3 and 9.1 s; at
  20 ms over its best, after 2.3 and 3.2 s.
- **That the verdict alone would move the clients.** Until `/readyz` showed it, erasures and writes still went through the slow node: with a disk of
  1 MiB/s, their p99 was 2 s, ten seconds in.

## Measured
Seconds from the onset until the node is named. The simulation has eight seeds each on three and six idle nodes, and waits until every process knows.
The local runs are `benchmarks/sick_ward.py`, with three nodes and 500 to 1,000 searches a second on four cores of a busy host, as the code changed.

| Sickness | Simulation, before tests in doubt | Local runs |
| --- | --- | --- |
| 100 IOPS | 2.2 to 3.1 | 1.7, 2.5, 2.6 |
| 1 MiB/s | | 3.0, 3.7 |
| 20% loss | 1.2 to 5.1 | 2.2 to 4.1, in five |
| 200 ms late | 1.2 to 2.4 | 1.4, 1.5, 1.7 |
| 10 Mbit/s | | 2.3, 3.2 |
| Down 3 s in 6 | 3.4 to 11.9 | 3.7 |
| One core shared with three busy loops | 2.1 to 2.9 | 2.4, 2.5, 2.8 |

Three nodes on one core, offered 40,000 searches a second, were all ready in 41 looks of 41. None was named, and no replica moved.

**Cost.** An idle steward used 16.9 to 17.4 ms of CPU a second, against 7.5 to 8.0 without this, side by side at a load average over 100.
For three nodes that is 2.6 CPU-seconds in the benchmark's 90 s.

## Not covered
Sixteen busy loops on four cores took about 12 s to be named in one run on separate machines, since a process that mostly sleeps is let in
ahead of them. A node with fewer than two peers that answer is never slow.
