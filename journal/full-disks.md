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
