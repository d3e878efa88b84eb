# Full disks

## The problem
Writes filled three disks to under 1 MB while the cluster said `healthy`. etcd, the log and the steward then died, and no
node answered a search for the 90 s watched.

## What was chosen
Each backup reports its room in every answer to its primary, and the primary refuses clients' writes once any member is
down to a reserve. Heartbeats would be two seconds late, in which a fast writer passes the whole reserve of a small disk.

One nearly full disk thus stops its shards' writes, although two others have room. [After a minute](bugs/one_full_disk_stops_writes.md)
the first of these alternatives is now taken:

| Option | Why not |
| --- | --- |
| Drop that replica, and go on | It then cannot sign, so every erasure of the shard waits an hour for its revocation. |
| Move its replicas away | Disks that fill together would pass the load on until all were full. |
| A ballast file, deleted in need | It helps once against another program, and costs its size on every node, in memory on tmpfs. |

A disk that something else has filled past the reserve cannot purge either, so there the first option is right. Under an
eighth of the reserve the node counts as sick and is dropped, if the rest have room.

The reserve is at least 256 MiB because etcd takes its log files 64 MB at a time. It is a third of a disk that is smaller than three times that.

## A wrong guess
The first test in the simulation used disks of 150 kB. A single write went from above their reserve of 50 kB to a failed disk, or
the node dropped out and the writes never stopped. With a reserve of 1 MB the writes stop in time. The check ignores a write's own
size, so that a refusal always comes with a problem in the status; the reserve must be larger than one write.

## Measured
Three real nodes on tmpfs of 330 MB: a client's writes are refused with the node's name, a search and an erasure
complete, no process ends, and after a remount at 600 MB the cluster is healthy and takes writes.

## The places of the snapshots
A snapshot of 300 small tenants filled a disk of 1 MB to its last block and failed. Its files stayed, and no erasure completed
in the 100 s watched, even after every snapshot was deleted. Only a sweep or thinning deleted files, and both came after the
leader had claimed the place and written the head and a pulse. A move whose keys filled the new disk hung in the same way. By
default the places share a disk with the nodes, so the same snapshot would have taken etcd's room.

Two things were done. Snapshots and copies look at the free blocks and inodes before each file, and stop a quarter above the
nodes' reserve. That does nothing against a quota, a bucket or another program, so a full place is also freed without a write.

| Way to free it | Outcome |
| --- | --- |
| Sweep before opening the archive | Rejected. With no write, no other leader is shut out, and one could still commit the key files that were swept |
| A ballast file | Rejected. A program that fills the disk takes that room too, and a bucket gives no size to choose it by |
| Delete only what no head can need again (`snapshots/shedding.py`) | Chosen |

The argument needed one change elsewhere. A snapshot reused the files of the latest view, which might be that of a failed or
deleted snapshot, so a late deletion could have taken a file from a new one. It now reuses only what a kept snapshot shows.
Key files of the current turn cannot be judged from outside, so the task that wrote them deletes them when it meets a full place.

A failed move discards what it copied before it writes its signpost. A discard must be fenced, because the same names come back in a later
move, and on ext4 the fence's new folder needs a block. So on a full disk a claim renames the last writer's folder instead.

What is left: a bucket that refuses every write cannot be cleared after a failed move until its quota is raised or the move is
repeated with `--abandon`, since the note that guards against late deletions must be written first. The cost is one `statvfs` for each file.

## Catching up
A probe tells a node how much its shard has grown, but [edits take room and add no size](bugs/catch_up_inside_reserve.md). No options were timed.

| Option | Verdict |
| --- | --- |
| The probe carries the bytes that were missed | Only the comparison knows them, and that needs the node to be a member already. Other programs take room meanwhile too |
| Compact between the batches | A compaction needs more room than the batch, and a file is worth one only when a quarter of it is dead |
| **The node refuses a batch that does not fit** | Chosen. It needs no new call, and holds for every kind of copy |

The primary then drops it as silent, which holds that shard's writes for two seconds. The node refuses probes until the batch would fit, so it does not flap.
From there it is treated as any replica with no room. The price: on three nodes, edits that used to fit into the reserve now leave the shard with two replicas
until there is room, or an erasure has the old copy deleted.

On three real nodes, one had 10 MB to spare and had missed 50 MB of edits. It stopped 0.6 MB above its reserve, and the slowest write took 2.1 s. An erasure first took 106 s,
since each sweep made room for a little more and began its minute again. It now counts from the first refusal, and took 45 s. Each is one run, on a crowded machine.

## One full disk of five
From five nodes up a write needs three disks, so a nearly full node whose replica fits nowhere else cannot leave.

| Option | Verdict |
| --- | --- |
| It stays out, and a cramped spare takes the writes | [Built before](bugs/copies_fill_disks.md). Neither can sign, and erasures stuck |
| Both sign for partial copies, after dropping what differs from the primary's | Not built. It would lift the limit, but a verifier cannot judge an artifact without its parents, so the proof would rest on the primary |
| It deletes its copy | The older writes would be on two disks |
| **Its shards take half of its reserve** | Chosen |

That is 128 MiB to 1 GiB. It covers the minute before a node leaves, so in the usual case no write is refused at all. Where it cannot leave, it only buys
the operator time. Two nearly full members stop the writes at once, as disks that fill together should, and a spread takes nothing of a reserve.
On five real nodes, 679 writes in 80 s all took under 0.15 s while a member was 5 MB inside its reserve and then left.
