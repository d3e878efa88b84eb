# Writes that wait for no slow or dead member

## The problem

A write waited for every member, and only 2 s of silence dropped one. So one slow node set the pace of all its shards' writes, and a
slow primary dropped sound backups. After a kill or a freeze, writes waited for over 2 s.

## What a slow member becomes

Every role acts on the node's verdict, and no primary judges speeds itself, since it cannot see that it is itself the cause.

| Option | Verdict |
| --- | --- |
| Acknowledge on the fastest two or three | Not built. A read asks one replica, so it would miss writes. |
| Drop it | Not built. It could not sign, so certificates would wait for half an hour. |
| Leave it `joining`, and let the primary decide whom to wait for | Built once [before](not-landed/slow-members.md). A regrouping must know from the log which nodes have each write, and would have been wrong. |
| **A learner, named in the log** | Chosen. It gets every change, and is in no set of nodes that a regrouping counts on. |

A learner is trusted again in two entries of the log. The first has writes wait for it, and the second follows once it has all that was
committed without it. So a proposal that lands late does no harm.

A learner signs. The flush before a purge waits for it, because its queue on the primary holds content, and fails unless the primary has
compared the signer on its present link. We first meant the learner to remember that it had been compared, but a late call from an
earlier link could have told it so wrongly. A learner that is 6 s or 64 MiB behind is dropped, or purges would wait for it.

**What was wrong.** The primary told each member to show new records as soon as they were committed. A learner heard that before it had
the records, and then withheld them for good. Once it was trusted, it answered that an acknowledged record did not exist.
`test_a_learner_is_trusted_again_only_with_every_write` found that at its first run.

## Telling a dead node from a busy store

A shorter time-out would depose stores that are only busy. So a late answer has the node's log process and coordinator knocked at, by
the waiting node and by the shard's other members. The node is down if nobody gets an answer in 0.3 s, or in four times its usual time.
The witnesses keep a primary on a lossy link from blaming others.

A frozen primary that also appended to the log still took 1.11 s in the simulation, since the proposal to replace it was first sent to it.
The store now tells its log process to pass that node over.

Under plain overload (three nodes, their clients and an import on two cores), no node was found down. But the old rule of 2 s dropped sound
backups 4 and 6 times in two runs. A backup now gets up to 6 s while its peers are late too, and two more runs dropped none.

## Measured

All runs were on a virtual machine that other work kept at a load of 50 to 130, with the data in memory. `benchmarks/sick_ward.py` ran three
nodes and their clients on two cores, with 300 searches, 400 chunk writes and 4 erasures a second. The last two columns had four and six cores of their
own, and 1,500, 2,000 and 10 a second. All these loads are far below the peak. The table has the p99 of writes in ms, from 5 s into the fault, with
one figure for each run.

| Sickness | Before | After | Three nodes, the second sick | Six nodes |
| --- | --- | --- | --- | --- |
| 100 IOPS | 3,679 | 46, 41 | 185 | 112 |
| 20% loss | 2,072 | 97, 177 | 215 | 177 |
| 200 ms late | 1,409 | 60, 50 | 121 | 69 |
| Cut off for 3 s in 6 | 2,226 | 91, 120 | **327** | 223 |
| Runs a fifth of the time | 5,390 | 57, 178 | 58 | 51 |
| Shares a core with three busy loops | | **661**, and not named | 96 | 73 |

"Before" also lacks the verdict, which was built at the same time. Six nodes on the same two cores, beside a full test suite, had a
median search of up to 170 ms and writes of 640 to 9,068 ms, and the node was often not named.

`experiments/benchmarks/failover.py --rate 200 --every 0.1` gives the longest wait of a write, in seconds:

| Fault | Before | After | After, on four cores of its own |
| --- | --- | --- | --- |
| Kill | 2.07, 2.39, 2.55 | **1.56**, 0.70, 0.93 | 0.54, 0.30, 0.42 |
| Freeze | 2.67, 2.19, 2.17 | 0.61, 0.63, 0.60 | 0.82, 0.73, 0.57 |

On two cores, before and after, single probes took over 250 ms until the end of each window. On four cores that happened in one run of six.
In the run of 1.56 s, erasures waited 1.07 s too. We take that for an election of etcd's leader, which lasts 0.5 to 1 s.

## What it costs a healthy cluster

These are counts from the simulation, with six nodes and twelve shards, at each commit and the one before it.

| Change | Python calls for 300 writes | Python calls in 20 idle seconds | Messages for those writes |
| --- | --- | --- | --- |
| The holder's record and the phases | +0.1% | -1.2% | the same |
| The learner's role, and the lookout | +0.1% | +1.1% | the same |
| Using both, and [unfilled spares](spares.md) | +0.7% | +10.5% | +0.3% |

The idle cost is about 900 Python calls a second on each node, from two more timers for each shard that it leads and one for each that it
would take over. A search's path is unchanged. We did not compare whole bursts, whose noise is far above these differences.
