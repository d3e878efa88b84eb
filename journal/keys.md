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
| **A key for each node, Shamir-split among the control nodes** | Chosen. Splitting a 16-byte block and combining it takes about 2 ms, and happens only at a start or a new dealing. |

## The rules

A dealing is written to every keeper, committed in the log with the hash of each share, and only then are older shares
deleted. A keeper holds on to a share while its dealing could still be committed, which it can tell from the position
that the dealing says it replaces. Share files are named by their hash, so a torn one is just missing.

Destruction is counted, not assumed. Keepers log how far they have swept. A revoked node stays a custodian until fewer
than a threshold of the shares can remain. The state machine itself refuses a revocation that would leave a shard with
fewer than two whole copies, or any key with too few keepers, so a confused overseer can do no harm.

Absence is counted in heartbeats that a majority of the control nodes missed, not in seconds. By the clock, a cluster
that had been frozen for an hour would wake and revoke its healthy nodes.

## Left alone

An emptied node keeps its key. Giving it a new one would make the old disk unreadable, but a dealing needs every keeper,
and a disk that was merely not mounted would be lost. The runbook says to replace the node instead.

## What was wrong

"A key is dealt only while every keeper is up" deadlocked with "a node is revoked only when its shards have two other
copies" in schedules that the simulation found; see [bugs.md](bugs.md).
