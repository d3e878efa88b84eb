# Writes that wait for no slow node

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

A write waited for every member, and only 2 s of silence dropped one. On six machines, a primary with 100 IOPS kept its
shard and writes took 26 s at p99. A backup with that disk was dropped and taken back 20 times in a minute. A destroyed
machine cost three copies of a replica: two spares were filled and thrown away before its replacement was.

## Who decides that a node is slow

| Option | Verdict |
| --- | --- |
| Each primary compares its members' commit times | Not built. It cannot tell a slow machine from a store that is busy with another shard, nor see that it is itself the cause. And the hub and etcd would need judges of their own. |
| **Every role acts on the node's own verdict** (`notices.slow`) | One cause is named, and one back-off holds for all roles. Roles moved within about a second of the verdict. |

## What a slow member becomes

| Option | Verdict |
| --- | --- |
| Acknowledge on the fastest two or three | A read asks one replica, so it would miss writes, and subjects that a record has gained. |
| Drop it | It could not sign, so certificates would wait for its eviction, and its return would need a comparison. |
| **It stays a member, outside the commit** | It is `joining`, a state that the log already had. No command or format changed. |

The first two were rejected by reasoning. A write now waits for those in sync, and for the quickest joining members that
make up the disks. Three things keep that safe:

- A member is put in sync only when it has every committed write, and is waited for from the proposal until the epoch
  changes, since a proposal may land late.
- The flush before a purge still waits for every member, so no queue holds what a receipt covers. That is why a member
  which is 6 s behind is dropped.
- A joining member signs only after its primary has compared it in this term, and only if it has been a member since.

A primary drops a silent backup only while another answers. Otherwise one behind a narrow link dropped a sound backup in
the second before its own verdict, and then had too few heirs to be relieved.

## Spares

A spare takes new writes at once and copies nothing, unless it becomes wanted or fewer than two whole replicas answer. After
two minutes it is filled anyway, unless a wanted replica is being filled. A partial copy cannot sign, since it lacks the sources
of its artifacts.

Beside a replica that was away, the spare first waited for `evict_after_s`, an hour by default. That looked free, since the
absent disk still has the older writes. An independent check showed that it is not: if the other two die in that hour, the
absent one and the spare hold every write between them, but neither is trusted, and the shard is lost. The same holds during
the two minutes and the copy; that much is the price of not copying for every restart.

In the simulation, starting the two nodes on empty disks then merged everything, while `give-up` was accepted and emptied both copies.
Merging them unasked, or at `give-up`, was not built: the log does not say whether a replica that is out of
sync has since lost something, and a copy that lacks an added subject would serve an erased person. Refusing `give-up` would leave no way
out to an operator who cannot use the two addresses again. Recording that in the log would allow the merge, and is the next step.

With one whole replica left, only one of its two spares is filled, since writes wait for that copy.

The test of one copy found a second cause. A node with a new disk revoked itself before its first heartbeat, while it
still counted as away, and the overseer gave its shards to others 30 ms before it rejoined.

## The hub and etcd

A slow node ranks last among the hubs, and any member takes etcd's lead from it. The hub also takes that lead after 10 s,
which saves each append a round trip. Two faults showed only on real nodes, where a sound new hub could not append for 15 s
in 2 of about 12 local runs:

- Its etcd client stays for 30 s with whichever member answered first, and that could be the slow one. It then loses every
  race for the tip. We found this by reading; members of slow nodes are now asked last.
- The slow node blamed its hub for its own lateness, and raced it. It now waits 2.5 s, not 0.4.

In 11 more local runs on a busy host, status named a sound node in two, for 15% and 2% of the looks.

## Loops and the disk

SQLite's checkpoints ran on the loops of the log process and the steward. They now run on a thread, with a connection of
their own. Three syncs are still made on a loop: the header of the write-ahead log at the first commit after a checkpoint,
a key share when keys are dealt, and an entry that revokes a token or has no other voter. Switching the first off could
corrupt the database at a power cut.

## Measured

Six machines of 4 cores in three zones, 2 ms apart, with TLS, an MTU of 1,500 and the bundle in a bucket. Tunnels shared the
cores. `benchmarks/sick_node.py` sent 6,000 searches, 2,000 chunk writes and 10 erasures a second, on 2 to 4.5 million chunks.
The sick node was hub, etcd's leader, a primary and a backup at once, for 20 s. Each cell has three runs, in ms, from 5 s in.
The first ran at `f583801`, with an earlier detector, and the others at `c3b2583`.

| | Search p99 | `blocked` p99 | Write p99 | Named after, s | Before: search, `blocked`, write |
| --- | --- | --- | --- | --- | --- |
| No fault | 20, 30, 26 | **167, 109, 109** | 55, **285**, 76 | | 25, 41, 51 |
| 100 IOPS | 24, 34, 26 | 77, **121**, 78 | 91, **273**, 73 | 2.4, 3.6, 1.4 | 2,864, 1,231, 26,334 |
| 1 MiB/s | 21, 36, 32 | 80, 66, 67 | 56, 145, 73 | 2.1, 2.8, 1.9 | 1,107, 979, 3,861 |
| 20% loss | 22, 25, 33 | 67, 69, 78 | 57, 63, 74 | 3.1, 3.1, 2.1 | 456, 603, 2,253 |
| 200 ms late | 36, 31, 33 | 99, 86, 54 | 110, 198, 63 | 1.1, 1.6, 0.4 | 667, 1,091, 2,284 |
| 10 Mbit/s | 28, 34, 47 | **1,831**, 77, 84 | **989**, 126, 77 | never, 3.6, unclear | 2,689, 1,120, 7,808 |
| 16 busy loops | 29, 39, 42 | **199**, 66, **240** | 134, 78, **372** | 4.6, 3.3, **16.1** | |
| Cut off 3 s in 6 | 23, 31, 36 | 75, 70, **172** | 52, 74, 66 | 2.6, 2.8, 1.9 | 2,368, 2,212, 3,341 |

No search failed or took over 0.5 s in any of these rows, and every answer was right. "Before" is the last release with a
sick primary, on other such machines and with no bucket. A p99 of `blocked` here is the second slowest of 150 calls. A fourth run is left
out because its faults began up to 3.5 s late.

**That load is not 60% of the peak.** We took the peak for 10,000 searches a second, but that was one client machine
starting cold. Three together were served about 27,000. One run at 16,000 missed the limits: search p99 was 109 to 3,812 ms,
`blocked` 106 to 216 and writes 83 to 252, and up to 6% of the searches failed or took over 0.5 s. Most 5 s windows had a
search p99 of 30 to 100 ms. The rest had stalls of seconds, also between faults, in which the load generator ran late too.
We did not find their cause.

One run each, at 6,000 searches a second:

| | Result |
| --- | --- |
| All nodes frozen for 6 s; for 60 s | Normal 4 s and 8 s after the thaw |
| A power cut of all | Replicas answered after 19 s of loading, and all was normal **12 s** later |
| A minute at 29,000 searches a second, which is little over the peak | No node was named and no replica moved. Normal within 5 s |
| A machine loses power and returns with an empty disk (two runs) | One copy of each replica, in 40 and 62 s. Search p99 at most 43 ms in any window. Writes waited 2.6 s at the loss |
| Zones 30 ms apart | Search p50 41 ms; `blocked` p99 166 ms, or **5.5** round trips; write p99 255 ms |

`blocked` needs four round trips with no waiting: the round, the way to the hub and back, etcd's commit, and the witnesses. An
append that is under way adds up to one. Checking the token at the hub would save the round; that was not built.

**Cost to a healthy cluster.** The rule for a commit takes 2.8 µs where the old one took 1.1, for each answer of a member. Each
shard that a node leads has one more timer, four times a second, and each term one more call for each backup. The rest runs only
when a node is slow or starts. We did not compare whole runs, since these are far below their noise.
