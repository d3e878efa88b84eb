# A real failed `fdatasync`

The simulation fails syncs, and no run on a real file system had (K13).

**Method.** Each node's data was on ext4 on a loop device, whose sparse file lay in one shared tmpfs: a thin pool. Under three
writers and erasures, the pool was filled for two seconds, twice. Writing back then fails on all nodes at once. Afterwards all
nodes were killed and their file systems mounted again, which drops the page cache. Every acknowledged write and erasure was read.

| Nodes | Runs | Result |
| --- | --- | --- |
| 3 | 2 | etcd and stores failed and started again. None of 5,023 writes and 320 erasures was lost, and all erasures completed |
| 1 | 3 | The node went on. After the new mount it refused to serve, since the bundle had more of the log than it had |
| 1, with the pool never full | 1 | Nothing was lost |

**Why the lone node refused.** Four pages of `log.db` and three of its write-ahead log were in the cache, and zeros on the
disk. ext4 calls a page clean once writing it has failed. The segments drop their cache after a failed sync, and SQLite does not.

**Not changed.** Dropping SQLite's cache too would bring the same damage to light earlier, and mend nothing: a lone node has no
second copy. The refusal names the cures, and no wrong answer was given. With peers, a damaged log is fetched again.

**A wrong guess.** The first suspect was a hole in etcd's own log. Comparing each file before and after the mount showed none.
