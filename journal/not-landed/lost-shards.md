# A lost shard

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [lost-shards.md](../lost-shards.md) or rewrote there.

## Replicas that all come back empty

On seven machines we emptied three disks that happened to hold all of one shard. The three replicas were suspects, so they
were merged, and the shard went on with nothing: 3,770 acknowledged writes were missing, and status said `healthy`.

A node's start now tells the log which shards it has no file of. A shard whose replicas have all come back so is lost, until
a disk is put back or an operator gives it up. The primary could have seen for itself that all are empty, but status and
`give-up` go by the log. Three old copies that are not empty are still merged, with no word of what they lack.
