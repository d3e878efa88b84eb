# A quiet node

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

**Problem.** Three nodes with no requests used 0.4 core, which is 38 CPU-seconds of a benchmark's 90 s.

Counting timers and calls in the simulation gave some forty loops, none of them large. The most frequent were each backup's look at
its primary, the primary's two looks at its members, and replication's heartbeat. On real nodes each wake-up of a Python process cost about 250 µs, whatever
it then did, since the caches are empty after a sleep.

| Option | Verdict |
| --- | --- |
| Make each loop wait for an event | Not built. Most of them look for silence, which is no event. |
| Run them less often | Only replication's heartbeat, from 0.4 to 0.5 s. The others' periods are the times in which faults are found. |
| Halve etcd's heartbeats | Tried before, for a sixth of etcd's share. |
| **Let loops end their sleeps at multiples of their periods** (`to_tick_s`) | Chosen. One wake-up then serves all that are due, and calls between a node's processes find them awake. |

Probes of the disk and of links stay off the ticks, or they would time the other loops.

Each pair ran at the same time, once, on a busy machine. Milliseconds of CPU a second for one node, and its wake-ups a second, from `/proc/*/task/*/schedstat`:

| | 3 nodes, 4 servers, 8 stores: before | After | 9 nodes, 2 and 2: before | After |
| --- | --- | --- | --- | --- |
| stores | 31 (208) | 22 (159) | 10 (79) | 7 (54) |
| servers | 13 (69) | 8 (41) | 7 (48) | 6 (33) |
| steward | 21 (115) | 16 (78) | 23 (151) | 18 (109) |
| log | 8 (33) | 8 (30) | 10 (47) | 10 (49) |
| warden | 17 (76) | 18 (76) | 27 (138) | 27 (143) |
| etcd | 49 (1,006) | 37 (614) | 45 (985) | 44 (914) |

The loops' processes fell by a quarter. Nothing was changed in etcd, so its difference is not this change's. What is left is mostly etcd, and the
warden's stamps, whose five syncs a second bound the age of an old disk that can pass for current.

## Many tenants

With 36,800 tenants of one record on each of three nodes, a node's two stores took 115 ms a second at rest, where they took 13 with none.
Two loops looked at every slice every second or two. The row cache now rests longer where there are many, and the loop that tends artifacts'
homes keeps a list of the few slices that concern it. That left 39 ms, for the sweep, the weighing of shards and the count of jobs set aside.
The servers, the log and etcd cost what they do with no tenants.
