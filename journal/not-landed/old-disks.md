# Old and empty disks

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [old-disks.md](../old-disks.md) or rewrote there.

- Some files of `shards` put back by themselves, or all of it from under a second before the node stopped, while no other replica is up.

## A copy that is younger than the count

The count leaves a second. In the simulation, a record gained a subject, she was erased, and every node lost power, all
within one count. The node whose `shards` was put back then served her record. And when its peers loaded more slowly, it
dropped one as silent, overwrote it when it came back, and dropped the other: an acknowledged write was lost.

| Option | Why, or why not |
| --- | --- |
| Note each synced write in `control`, with no fsync | A power cut takes the note back, and that is when folders are restored |
| Step out of the shard at every start | After a power cut of all nodes, nobody is left to be compared with |
| **Answer only once compared with one peer, or when none is up** | No cost but at a start. It also covers single files, and a whole disk from under 200 ms before |

A peer that is loading counts as up, so a shard answers when its second replica has loaded, not its first. A replica that
goes on alone has its old peers merged when they return, as after a start with a bare majority.

That debt was first kept in its memory. With seven nodes, spares were filled from the old copy, the replica restarted or
handed over, and the next primary overwrote both returning peers: a write on two sound disks was lost. All three replicas
had been lost at once, which the failure model excludes, but waiting would have kept the write. So the replica now logs
`Uncompared` before it answers. That does not count as a loss for the doors (`Losses.latest_at`): any staggered start
can leave a replica alone, and each would make the cluster look up every later write.

Still open: two such copies vouch for each other, and overwrite a third that was dropped while it loaded.

## Every replica is old

With none trusted, all are merged, which is right when each has lost something else. It was thought that three old copies
only lost writes. A scenario showed a certified record served again: it had gained its subject after the copies were made.
The log names the records that each erasure reached, but a door asked it only if its own process had found `shards` old.
Three old disks passed that by, and so did three old folders after a second start.

| Change | What it closes |
| --- | --- |
| A replica that loads files while it is suspect has its door ask the log | Old disks, and a restart before the merge |
| The primary logs `Salvage` before it merges, so that every door asks from then on | A restart after the merge, while the record is only hidden. Without it, that case fails with old folders |

Refusing the merge, as for three empty disks, would also stop shards whose replicas each have a different bad sector.
So the merge stays, and the primary logs an error. With no bundle and no snapshots the log names no records, and they return.
