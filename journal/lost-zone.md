# A lost zone at peak load

## The problem

[A lost zone](spares.md#at-a-load-that-the-other-zones-can-carry) had failed a third of all searches on full cores. The aim is at most 0.1% at 60% of the peak, with a repair that still ends.

**The roofline is close.** The two zones that are left carry 90% of their peak searches, and half as many writes again, since spares keep each write on three disks.
If all but searches takes a share *w* of a node at the peak, the node then needs 0.9 (1 − *w*) + 1.5 *w* of itself. That fits only up to *w* = 1/6, with nothing for repair.
A node of one core is at that limit. A larger one is not, since only a third of its cores get serving processes.

## What was changed

Each came from a profile or from the code, and is pinned by a test. They were not timed apart.

| Before | Now |
| --- | --- |
| A copy rested in proportion to the time that its batch had taken. On busy nodes that is mostly waiting | It rests for at most the work that the batch can have been: 2 ms, 40 ms a megabyte, and 0.1 ms for each item that is decoded |
| Purges and copies each kept an eighth of a one-core node, however full it was | On a node with no core beyond its serving processes, those least shares fall to a quarter as the serving processes go from 88 to 97% busy |
| The client sent a read that both replicas had shed, or were late with, to other nodes, which passed it on to the same two | It stays with the replicas |
| Overloaded nodes kept testing whether they were starved. That was a third of the coordinator's samples | A node that gets three quarters of its cores raises no doubt |

A lower priority for the stores was not built, since searches wait for them to apply tombstones. Charging a copy its measured CPU at both ends would be
exact, but needs the receiver's answer to carry it.

## Measured

`benchmarks/lost_zone.py --chunks 300000 --seconds 65`: nine nodes with a core each, on an otherwise idle machine with the disks in memory.

| | Peak found | Offered | Failed | p99 from 5 s on, ms | `blocked` p99, ms | Repair, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before, one run | 891 | 534 | 0 | 32 | 114 | 22 |
| After | 750; 938; 1,407 | 450; 562; 844 | 0; 0; 0 | 29; 37; 40 | 118; 130; 125 | 19; 20; 24 |

**These runs are too easy, and show no gain.** The six cores that were left were at most 60% busy. The peak was found by trials of 7 s with 18 fresh client processes,
whose first seconds set the p99: they had no connections, and no routes to 100 tenants. Judged by the CPU of a search, the true peak is about twice as high.
The script now uses a process for each 2,000 searches a second, and has not been run like that on an idle machine.

Crowded cores, with one client process, give the other side. Each is one run.

| | Offered, of a peak | Failed | Repair |
| --- | --- | --- | --- |
| Six nodes on three cores, before | 844 of 1,406 | 8.6% | One replica of 12 in 50 s |
| The same, after, with under half the data | 1,050 of 1,750 | 15% | 53 s |
| Three nodes on three cores, after | 2,340 of about 3,900 | 0.13% | None is possible |

Those peaks let a tenth of the searches be late, so they are too high. With half a core a node, *w* was over a quarter, and no pace of repair can make up for that.
