# A node that half works

## The problem
Every role followed heartbeats, and a heartbeat shows only that one process can dial out. On five nodes, a primary that
could not be dialled took no write in 60 s while the cluster said `healthy`, and its sound backups were blamed for the
receipts that they could not give. With the first node's log process paused, 4 of 4 erasures were open after 201 s. After a
power cut of all nodes, 128 of 132 looks said `healthy` while every search failed.

## What was chosen
One rule: a node finds out for itself that it is sick, says so in its heartbeats, and then counts as away. All that
already handled an absent node (the overseer's leader, repair, revocation) then handles this one. The steward gives
the list of such nodes to its processes, in the call with which it asks for their notices, so the heirs of a primary, the
choice of hub and etcd's wardens use it too.

| Option | Why not, or why |
| --- | --- |
| The voters probe every port of every node | Connections and calls grow with voters times nodes. Three peers in a ring cost the same at any size, and a node that judges only itself blames nobody else. |
| Put the verdict in the log, and take the node out of its shards there, as `Stopping` does | If its two peers are dead and not yet dropped, that removes the only whole copy. Heirs are alive by definition, so they make the change. |
| Drop a sick node's backups too | One with a stuck warden replicates well. One that does not keep up is dropped by its primary anyway. |
| Kill a stuck process at once | A restart loads every replica again, and single steps of 12 s were measured under heavy use. The supervisor kills only after a minute with neither a turn of the loop nor any CPU time. |
| Time-outs on probes | They fire after the prober's own pause, and on a busy peer. Ticks are counted, and an answer that is late still counts. |

The first three were rejected by reasoning, not by a run.

Two things that the faults needed besides:
- A backup that cannot be dialled hears no primary, and took the shard over after 2 s. An heir now asks the primary first
  whether others still follow it, as Raft's pre-vote does, and then waits twice as long.
- With one link down in one direction, nobody is sick, and one backup could never ask its primary to flush. Whoever was
  thrown out might be the sound end, so the backup asks through the third replica, and nothing moves.

## Flapping
A node cut off for 3 s in every 6 is too briefly silent to count as away, so the back-off is kept by each shard's replicas. The
node must answer without a break for 4, 8, then 16 s. In 15 such cycles it is taken back once. The limit was first 30 s, which failed
the test that makes one disk's sync fail forty times and wants the shard whole 30 s after each.

## Status
A node is well only once it has said so. The first version still said `healthy` for a moment after a power cut, with
searches `partial`: a voter that had yet to catch up with the log watched nobody, and so named no problem. Its first word is now that it is starting.
A replica that was dropped while a spare stood in also gave no problem at first, because the shard had three copies.

## Measured
In the simulation, on 3 and 5 nodes and for each of eight ailments, 14 s after it begins: the node leads no shard and is
no hub, status names it and no other, and a write to every shard succeeds at the first try. On real nodes, with the log, the
warden or etcd of etcd's leader stopped, status names the process and another member leads.

## Not covered
Slow disks and slow links. A slow primary still drops a sound backup; status then names both ends.
