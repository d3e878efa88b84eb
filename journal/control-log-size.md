# The control log with ten years of tombstones

`benchmarks/tombstones.py` sent 30 million people through the public API of a one-node cluster, in calls of 10,000, and
waited until each had its certificate. That took 1,428 s. The people had no data, though their 20 tenants did. The folder
was in memory (tmpfs), to spare a shared disk the writes, so no figure here includes a cold read or a real fsync. The
machine's load average was 40 to 120 on 32 cores. The results are in [the earlier figures](earlier-scale-figures.md).

## One pass for each 15,000 erasures

Found by reading, before the first run. A receipt's counts must fit in one entry, so a pass took 15,000 erasures at most,
and each pass purged and verified every slice again. 100,000 erasures paid for five or more verifications.

A node that is clean through a position is clean through every earlier one. So one pass now takes up to 300,000 erasures
and signs a receipt for each 15,000, at rising positions. That also keeps the step in which a steward completes them
short. The log's format did not change.

## etcd: the database stays small, and the raft log does not

Trimming every 64 entries and 10 s was the suspect, and was not the problem. The database peaked at 68 MB at 21,000
tombstones a second: what it holds is the minute or two before compaction.

What grows is raft's own log. etcd keeps it on disk back to its last snapshot, and counts entries, not bytes. Ours were
170 KB. One member was fed 3,000 of them, ten a second:

| `--snapshot-count` | Write-ahead log, peak | Whole folder, peak | Resident memory |
| --- | --- | --- | --- |
| 5,000 | 577 MB | 779 MB | 1,216 MB |
| 1,000 (chosen) | 320 MB | 519 MB | 1,215 MB |

That is five times the rate that the API reached. The full run still had 5,000, and ended with a folder of 324 MB.

The memory does not follow the flag. It grew by 37 MB for each million tombstones, to 1,124 MB, which is twice the
entries' size. That fits etcd's keeping its last 5,000 entries for slow followers, under Go's doubling collector. It is
the price of sending ten years in 24 minutes, not of holding them: after a restart etcd took 264 MB.

etcd has a flag for that number only from 3.6 (its pull requests 15033 and 19352), and we fetch 3.4. Smaller entries would
split one call's tombstones over many appends, each a round trip. Instead, the appender follows a large entry with one
empty Raft entry for each 16 KiB, in the background, so the last 5,000 are small on average. `benchmarks/etcd_memory.py`
feeds one member of 3.4.16 as above; both ran at once:

| Resident memory after | 600 entries | 1,200 | 1,800 | 2,400 | 3,000 | Median append | etcd's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without | 333 MB | 618 MB | 847 MB | 1,045 MB | 1,229 MB | 13.6 ms | 47 s |
| With (chosen) | 329 MB | 428 MB | 454 MB | 465 MB | 466 MB | 13.7 ms | 63 s |

244 MB of each is mapped files, mostly the database, which follows the rate and not the total. The price is that a member
which misses about 80 MB of entries is sent a copy of the database.

Through the API, with the filling step of `benchmarks/tombstones.py` on a real disk, etcd took 242 MB at 5 million
tombstones, 271 MB at 10 million and 273 MB at 15 million, after 976 s. The run of 30 million was not repeated.

## Where the time goes

Both databases index tombstones by digest, so each insert touches a random page. At 8 million, 73% of the steward's
samples were in the two statements that look a digest up and insert it; leaves and the Merkle tree were most of the
rest. A million took 17 s at first, and about 52 s from 7 million on.

A new node repeats all of that, since it derives both databases from the log. Copying a peer's files would be far
quicker, and would make the node trust them. It was not built.

## The door

A write to a tenant that has any erasure looks up the record's digest and its subjects'. That cost 12 us a record at one
million tombstones and 10 us at thirty million, which the noise cannot tell apart. No filter was put in front of it.
