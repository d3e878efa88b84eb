# Snapshots that an erasure can reach

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [snapshots.md](../snapshots.md) or rewrote there.

## The cost of taking one

A record was read with its slot, decoded, encoded for the call, decoded, and encoded again for the file. Now neighbours share one
read, the head comes from the catalog, and the body crosses as the bytes that the file wants. For 250,000 records the stores'
CPU went from 5.7 to 7.8 s to 3.4, and the stewards' from 5.7 to 7.4 to 5.6, on a busy machine. The guess that a key for each
row was the cost was wrong: the tree and the cipher take 2 µs of it. Writing the file takes more.

Scrubbing read for 2 s at a time and then rested by the bytes, so every shard's first step came at once after a snapshot. A step is
now 4 MB or one file, and gives way to open erasures for up to ten minutes.
