# Copying only for a node that stays away

## The problem

Two seconds of silence began a whole copy of each of a node's replicas, which was deleted when the node returned. Copies took no notice of
searches. And a lost node was revoked only when all its shards had three copies again, so every certificate waited for the last copy.

## When a spare is filled

A spare takes new writes at once, so each write is on three disks. It is filled after two minutes, or half of `evict_after_s` if that is less.
It is not filled while the missing node says that it is loading, for up to 15 minutes, nor while that node is itself being filled.

| Option | Verdict |
| --- | --- |
| Write to two disks for a while, with no spare | Not built. It breaks the promise of three disks. |
| Wait for `evict_after_s` | Not built. A second loss in that hour would stop writes for a whole copy, and certificates would wait for the eviction and then for the copy. |
| **Wait for about as long as a restart takes** | Chosen. The two minutes are a judgement, not a measurement. |

An [earlier attempt](not-landed/slow-members.md#spares) could lose a shard in that time. Regrouping has since been built, and makes the shard whole
from the replica that was away and its unfilled spare.

**The price.** If a second replica goes in those two minutes, writes wait for a copy that would otherwise have had a head start. Beside a slow
node, certificates wait for the spare's copy, since an unfilled spare cannot sign. A spare must still have room for a whole copy.

Spares used to be chosen by the zones of all members, the silent one included, so they avoided the very zone that needed one. A node with a new
disk also revoked itself before its first heartbeat, and its shards were given away just before it rejoined. Both caused a second copy.

## How fast, and in which order

The coordinators at both ends say how long a copy must rest. A node allows one more batch at a time than it has stores, times the square of its
serving processes' idle share, and at least a sixteenth of that. Shards with open erasures get 16 turns for each turn of the others. A copy's index
is built at the pace of other background work. Strictly one shard at a time was not built: a sender would idle while its receiver served another.

A lost node's replicas are revoked as soon as an erasure waits only for them, with the command that had been made for lost shards. The keys of its
other replicas are kept until those shards have been copied too. When every shard has open erasures, the last certificate still waits for the last copy.

## Measured

`experiments/benchmarks/absences.py` ran six nodes with one core each and 12 shards, with TLS, 2,000 chunk writes and 10 erasures a second. Each cell is one run
on a busy virtual machine. "Before" also lacks other changes of the same day, in searches and in the client's routing.

| | Before | After |
| --- | --- | --- |
| MB copied in parcels for a node that is frozen for 30 s, of 1.2 million chunks | 376 | 39, 0 |
| The same, killed and started again | 403 | 0, until it began to load |
| The same two, with 100,000 chunks on two cores for all, and 20 s | 32; 36 | 0, 0.3; 0, 0 |
| A zone is killed at 9,000 searches a second: searches failed in the next 30 s | 60% | **3.3%** |
| At 7,200 a second: failed in 110 s, with copies from 35 s on | | **2.0%** |
| The same with 600,000 chunks and the index at the background pace: in 170 s, with copies from 30 s on | | **0.7%** |

We did not trace the 39 MB.

**The target of 0.1% is missed.** Six nodes served 14,000 searches a second with none failed, so these rates are at most 64% of the peak. But in
the last run the four cores that were left were about 90% busy before any copy began. Their stores took 24 to 40% for writes and purges, and 26 to 40%
with the copies. So the copies no longer cause the failures, and a node of one core has too little left for its searches. With no fault at all, single
windows of 5 s also had a p99 of 1 to 2.4 s, which we did not trace.

Giving way makes copies slow. In the last run they ended 175 s after the loss, and in the run before it only after the load had stopped.

### At a load that the other zones can carry

Two later runs killed a zone of the same six nodes, with 600,000 chunks, on a more crowded machine. We did not measure its peak.

| Searches a second | Failed | Over 0.5 s | Copied |
| --- | --- | --- | --- |
| 7,200, at which the cores were 70 to 75% busy before the loss | **33%** in 60 s | 47% | 61 MB |
| 3,600 | none in 70 s | 0.58%, nine tenths of them in the first 5 s | 434 MB |

In the first run the cores were full before any copy began. The serving process got about 35% of each, the store 35%, mostly for 100 small writes a
second, and etcd and the log 15 to 20%. So the failures come from too little CPU, and neither from the failover nor from the copies.

A profile of a whole copy showed no cheap gain either. On two cores, 600,000 chunks of 100 tenants, or 1.2 GB, took 21.7 s with the new node's start. The sender used
8.3 s of CPU and the receiver 19.3 s. Of the receiver's samples, a quarter stored parcels, 19% trained the index and 11% read the content back.
