# Keys that a majority can destroy

## The problem

"Verified removed" and "completes while a majority is up" conflict when a dead machine's disk holds a copy.

## Options

| Option | Verdict |
| --- | --- |
| Wait for the node | Breaks the 24 hours. It is what `encrypt=false` does. |
| Declare it gone | The certificate would lie: the disk can be read. |
| A key for each person | 40 million keys to keep on every replica, which then need erasing from a dead disk in turn. |
| Keys in etcd | Its files keep deleted values for months. |
| An outside key service | One more thing to run, and a single point of loss. |
| **A key for each node, Shamir-split among all nodes** | Chosen. Splitting a key and combining it takes 3 ms for 5 nodes, 26 ms for 21 and 123 ms for 51, and happens only at a start or a new dealing. |

## The rules

`models/keys.py` checks them, and `tests/simulation/proof/test_keys.py` runs its traces on the real code. A dealing is logged with
the hash of each share before any is sent, so a destruction knows of all who may have one. Older dealings go only when
every node holds a newer one. Share files are named by their hash, so a torn one is just missing. Each keeper rereads its
own and logs a loss, which replaced a poll of all keepers by all nodes; health is then a function of the log.

Destruction is counted, not assumed. Keepers log how far they have swept. A revoked node stays a custodian until fewer
than a threshold of the shares can remain. The state machine itself refuses a revocation that would leave a shard with
fewer than two whole copies, so a confused overseer can do no harm.

Absence is counted in heartbeats that a majority of the control nodes missed, not in seconds. By the clock, a cluster
that had been frozen for an hour would wake and revoke its healthy nodes.

## From the control nodes to all nodes

At first only the control nodes kept shares, and a revoked one was dealt out. In a cluster of three that made every key two
of two, and the next dead disk destroyed all data. With no revocation it would have lost nothing. So a revoked node now
keeps its shares. The price: a node that never returns counts as lost until it is removed.

| Nodes | Threshold | Why |
| --- | --- | --- |
| Odd | A majority | The only value that no minority reaches, and that the loss of no minority falls short of |
| Even | Half | A majority also meets both. But growing from two of three to three of four would make the data less safe, and two of four does not. |
| Two | The voter alone | Two of two dies with either disk. With one of two, no swapped disk's key could be destroyed. |

The model failed with the threshold of half. Three nodes and four then share a threshold, so a removal no longer forced a new
dealing, and a key passed for healthy while the removed node held a share. A full dealing must now have exactly today's
keepers. The model also gained the step of giving up a dealing that was never confirmed.

## A node that is cut off

A running node that was cut off and revoked still held its index, 45 s after a certificate called its copies unreadable.
It now ends its processes after nine tenths of `evict_after_s` out of touch. The store processes time this too, since the
steward may be stuck.

A lease of some 20 s would also let the removal of an absent node wait for it. We did not choose it: every partition or
loss of quorum of that length would then end with all indexes being loaded again. [Erasures wait for the long lease](bugs/removed_node_keeps_key.md) instead.

## A disk that is swapped

In 0.1.0 an emptied node kept its key and signed for its new disk. With the keepers' shares, a test opened the disk that
had been taken out and read an erased record, while the certificate said `verified`.

| Option | Verdict |
| --- | --- |
| Tell the operator to replace the node | What 0.1.0 did. The default was a wrong certificate. |
| A new key at once, with the earlier disk as a custodian of its own | Not built. A second kind of custodian, and an old copy could no longer be merged from when no replica is whole. |
| **The node revokes itself, as soon as the cluster can spare it** | Chosen. Revocation already guards the last copies, counts the shares, and is shown in certificates. |

From the entry that reports the disk, the node's receipts and releases count for nothing. It revokes itself when two
other whole replicas of each of its shards answer (one, in a cluster of two) and a new key could be dealt. Until then it
serves and catches up under the old key: one of three nodes may be needed for the second disk of every write. In that
case it copies its replicas twice. A disk that was merely not mounted is lost too, but only when two others have all
that it held. The overseer leaves a revoked node that is up its shards and its control seat for five seconds; otherwise
each swap would move them away and back.

The earlier disk also holds key shares, which no sweep can reach. Counting the node's own sweep would have let that disk
and one absent keeper open a "destroyed" key. So a share that was dealt before the swap always counts as left, every key
is dealt again, and the cluster is not healthy until the earlier dealings are destroyed. If swapped disks alone hold
enough shares, waiting could never end; that is the image of a majority's disks that [proof.md](../docs/proof.md) excludes.

Entries of 0.1.0 do not say that a key went astray and must replay to the same completions, so a swap made before the
upgrade is not mended by it.

## What was wrong

"A key is dealt only while every keeper is up" deadlocked with "a node is revoked only when its shards have two other
copies" in schedules that the simulation found; see [bugs.md](bugs.md).
