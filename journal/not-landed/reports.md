# Saying only what is true about an erasure

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [reports.md](../reports.md) or rewrote there.

Each store first remembered that owner itself, so one that restarted before its purge went by the ranges at its start,
and counted such a stub again. The ledger now keeps the ranges with each open erasure, and the debt carries them. Keeping every
past move in the cluster state would also do, but only the ledger knows when one can be forgotten. With every replica
restarted, the old owner must still find the records, so a dead record's remote record keeps its cause on any shard.
A restore moves ranges back, so the kept ones would then find only a part. It counts afresh by the new ones, and takes the
larger total: the restored cluster finds nothing if the snapshot had been purged already.

A whole tenant counted 0 if every replica restarted before its purge, and so did a person erased just before it: a start
destroyed its files unread. A trusted replica now reads their catalog, counts, and keeps them for the purge or the second
sweep. A load through the door would open every record only to refuse it. Keeping the files until the receipt would
make the count certain, but a purge can wait for hours, and removing the bytes matters more. The same tests showed that an
erasure was counted in a slice that was still loading. Such a slice is now counted at the purge.
