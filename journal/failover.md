# Silent machines

**Problem.** With a zone of 15 machines destroyed, `blocked` took 3.1 s at p99 and search 86 ms ([scale.md](scale.md)). A
destroyed machine sends no reset, so only a time-out shows that it is gone. In four places a real call paid that time-out,
again and again. The figures here are from one 32-core virtual machine that other work kept at a load of 15 to 70. None of
this has run on 45 machines.

| Who | What it did | What it does |
| --- | --- | --- |
| The client | Tried a dead node again with a real call, every 5 to 30 s | Calls only nodes that have answered, and probes the rest |
| A log process | Tried a dead hub again every 5 s, for 0.4 s each time | Asks its hub twice a second whether it can append |
| A freshness round | Put slow living witnesses behind dead ones, and asked the dead in every hedge | Keeps failed ones last, with one call open to each |
| A read of another node's shard | Tried a shunned node again after 3 s | Ends a shun when a probe is answered |

A write's wait for its primary is unchanged: it ends with the term, about 2 s after the loss.

## The client

Remembering dead nodes is not enough. Six clients that each find 15 of them with a real call make 90 slow erasures, and p99
of 8,000 allows 80. So a node is not called before it has answered a probe, and one silent node puts in doubt all that have
not been heard since.

A call that has waited 0.1 s has its node probed. That tells a slow call from a silent node, which a shorter time-out
could not. Reads and erasures then move on after 0.5 s. **Writes do not**: a frozen node would run its copy when it thaws,
perhaps after a later write of the same record. They keep their 15 s.

A search costs the client more CPU: 77 µs against 72 blocking, and 127 against 109 on asyncio (one run of 10,000, side by side).

## A zone of local nodes

`benchmarks/frozen_zone.py` with a million chunks of 16 dimensions, 500 to 600 searches a second and 1,500 erasures in 30 s.

| Nodes | Code | `blocked` p99, ms | Write p99, ms | Search p99 in the worst 10 s, ms | Three replicas again, s |
| --- | --- | --- | --- | --- | --- |
| 9, side by side | 0.1.0 | 3,026 | 3,075 | 48 | 11 |
| | new | 82 | 1,953 | 46 | 18 |
| 9 | 0.1.0 | 3,014 | 3,020 | 10 | 7 |
| 12 | 0.1.0 | 3,019 | 3,036 | 16 | 7 |
| 12, beside another benchmark | new | **120** | 1,842 | **60** | 9 |
| 12 | new | 31 | 1,905 | **56** | 10 |

The new code's search p99 looked like a regression until the two ran side by side. Only that pair compares. Write p99 includes
the 2 s of the failover itself. The copies end within seconds here and all nodes share their cores, so these runs do not
show what pacing the copies ([placement.md](placement.md#copies-take-turns)) does for searches.

## The hub

The longest disturbance of erasures in `experiments/benchmarks/failover.py`:

| Code, reads a second | n1, the hub, frozen | Any other fault | No fault |
| --- | --- | --- | --- |
| 0.1.0, 1,000 | 6.6 s | 0.83 s | none |
| new, 1,000, beside a benchmark | 0.99 s | **6.6 s**, and writes 6.3 s | none |
| new, 1,000, twelve freezes | 0.84 s | 1.2 s | |
| new, 6,000 | 1.1 s | 1.2 s | **8.3 s**, and writes 8.3 s |
| new, 6,000, on tmpfs | 0.83 s | 1.25 s | none |

The two long figures held up erasures and writes together, one with no fault at all, and did not come on tmpfs. We take
them for stalls of the shared disk, but did not trace them.

The others now lose up to 1.25 s where they lost 0.83 s. Probably the hub is shunned while etcd elects a leader, and the
next one in line is the frozen node.

## At a share of the peak

The targets are set for 60% of peak load on a real disk, and the runs above used a fixed rate. `--share` now finds the peak, by
doubling unpaced clients until that adds under a tenth. Each step lasts 3 s, and the peak differs by up to a fifth between runs.
All runs were on an idle 32-core virtual machine, on ext4: the first six at `7a7593a` and the rest at `8458582`, both with the
old index. The clients were 8 to 23% busy, so they were not the limit.

**The first six runs overshot.** We paced the reads to 60% of the peak, and forgot that writes, erasures and the reads that
follow them come on top. The benchmark now measures those and takes them off.

Each cell gives kill, freeze, cut and destroy, in seconds until the last probe that failed or took over 250 ms. A 0 means that no probe did.

| Nodes | Calls a second, of the peak | Search with no fault | Search | Erasure | Write, two replicas left | Write, one left |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 13,408 of 17,283 | **7.5** | **4.7, 6.9, 3.8, 6.9** | 0, 1.1, 0.9, 0 | 2.6, 2.5, 2.6, 2.5 | |
| 3 | 14,261 of 20,079 | **3.3** | **6.9, 6.1, 6.8, 6.9** | 0, 0.9, 0.8, 0 | 2.6, 2.5, 2.5, 3.9 | |
| 7 | 18,498 of 20,762 | **7.6** | 0, **2.2**, 0.4, 0 | 0.9, 1.3, 1.6, 0 | 2.5, 4.3, 2.9, 2.6 | 5.5, 9.6, 8.7, 5.2 |
| 7 | 18,894 of 24,855 | **7.3** | **7.3**, 0.4, **2.5, 7.8** | 1.1, 1.6, 1.4, 0 | 2.3, 4.0, 3.7, **6.2** | 4.8, 9.0, 8.5, 4.5 |
| 9 | 16,045 of 21,234 | **4.7** | 0, 0, **2.6**, 0 | 0, 1.5, 0, 0 | 0, 2.6, **8.2**, 4.4 | 5.5, 8.0, 8.2, 3.2 |
| 9 | 21,134 of 26,018 | **7.5** | **7.3**, 0, 0.9, **7.1** | 0.9, 1.0, 1.4, 1.5 | 2.3, 0, 3.0, 2.1 | 5.5, 3.3, 8.8, 5.4 |
| 3 | 8,127 of 14,720 | 0 | 0, 0, 0, 0 | 0, 0, 1.1, 0 | 2.5, 2.5, 2.6, 2.4 | |
| 3 | 9,792 of 17,857 | 0 | 0, **4.7**, 0, 0 | 0, 0, 0, 0.8 | 2.5, 2.6, 2.5, 2.6 | |
| 7 | 15,366 of 24,350 | 0 | 0, **1.7**, 0, 0 | 1.0, 1.6, 1.7, 0.9 | 2.6, 4.6, **7.7**, 2.5 | 4.4, 8.3, 9.1, 6.6 |
| 7 | 14,594 of 22,462 | 0 | 0, 0.4, 0, 0 | 0, **2.4**, 0, 0 | 2.6, 2.5, 3.0, 3.3 | 4.5, 10.1, 3.2, 4.6 |
| 9 | 16,696 of 26,027 | **1.1** | 0, 0.5, 0.5, 0 | 0, 0, 0, 0 | 0, 0, 0, 3.3 | 5.2, 9.3, 9.7, 5.4 |
| 9 | 13,586 of 24,756 | 0 | 0, 0, 0.4, 0 | 0, 0, 1.4, 0 | 0, 3.1, 2.6, 0 | 5.4, none, 8.2, 5.4 |

The long figures for searches are single probes, not outages: no tenant waited over 0.56 s for a search in the first six runs,
or 0.22 s in the last six, nor over 1.0 s for an erasure. The first six did not record why a probe failed. In the last six, two
searches failed, both with 429 `overloaded`, one of them with no fault. So a process can refuse a search at 55% of this load's peak.

The three writes over 5 s are real waits, all with seven or nine nodes, and were not traced. With no fault, no write or erasure
was disturbed in any run, so the stalls seen on the busy machine's disk did not come back.
