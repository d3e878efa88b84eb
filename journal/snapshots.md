# Snapshots that an erasure can reach

## The problem

A copy of the snapshot folder from before an erasure must still restore everyone else, and nothing of the erased.

The first idea was key files beside the content, rewritten under a new wrapping key by each erasure. It fails on paper:
the old copy has only the old key files, so destroying their wrapping key loses the bystanders too. The keys have to live
on the side that is current, in the recovery bundle. That makes their size matter.

## A key tree, not a key file

Both were built. `experiments/snapshot_key_files.py`, 1 million items in files of 8,192, with all files touched:

| Erased | Flat: size | Flat: purge | Tree: size | Tree: purge |
| --- | --- | --- | --- | --- |
| none | 32 MB | | 0.005 MB | |
| 0.01% | 32 MB | 0.09 s | 0.05 MB | 0.02 s |
| 0.1% | 32 MB | 0.09 s | 0.34 MB | 0.03 s |
| 1% | 32 MB | 0.09 s | 2.1 MB | 0.11 s |
| 10% | 32 MB | 0.11 s | 9.8 MB | 0.57 s |

The flat file is faster once more than about 1% goes in one purge, and it costs nothing to read, where the tree spends
1.1 µs an item on deriving keys. The tree won on size: at 500 million records, flat keys are a bundle of 16 GB, of which
each erasure rewrites its tenant's part. A tree grows with its punctures, so a file is written anew by the next snapshot
once its tree has a node for every eighth row.

The tree's hash is keyed BLAKE2b, which gives both children in one call and which the digests use already.

## One object is overwritten

Key files are written once, each under a fresh key that only the bundle's head holds. Replacing the head is both the
commit and the destruction, so there is no order of steps to get right; a test crashes the writer at every write.

The secret over the head is dealt once and never rotated. Rotating it would put the keepers on the path of every
erasure, and gain little: an old head opens with the operator's key whatever the cluster forgets.

A frozen writer that wakes could put an old head back. In a bucket a conditional write stops it. A folder has none, and a
lock would stay with the frozen process, so a new writer takes away the folder in which the old one drafts its files.

## What a purge looks for

Tombstones alone miss a record whose erased subject was added after the snapshot. Only a replica in sync knows that, so
the archive purges a shard after one replica has signed, and asks it for the heads that the tombstones reached. For the
same reason a rebuild waits until the archive has caught up: the emptied node may have signed already, and its door
would let the old version in.

Taking a summary's key also took its recipe and parents, so a restored cluster could never have rebuilt it for the
bystanders. Such an artifact is now stored twice, once without content.

With `benchmarks/snapshots.py`, purging 8,000 people from 1 million records first took 15.6 CPU-s. The profile showed
`searchsorted` called once for each row and summary, and a fixed 1 MB sieve made for each tenant. One sieve sized to its
values brought it to 11.1 CPU-s, which is less than was hoped for. Verification takes another 5.7 CPU-s.

## Completion waits for the bundle

The entry that completes an erasure comes after the archive's receipt, so a bundle written before the receipt lacks it.
A cluster lost in that gap would complete the erasure again with another leaf, and contradict a certificate that it had
issued. So the ledger fixes the completion at that entry, and shows it only when a later entry says that the bundle holds
it. This costs one more write of the head and one more entry for each batch.

## Restore needs no old node

The bundle's head also holds the audit key, the signing key and the cluster secret, so the operator keeps one key. The
new cluster replays the old log and one entry more, which replaces the nodes and skips 10,000 terms. Versions, stamps and
lineage numbers all start from the term, so those given out after the bundle's last entry are not given again.

## A lost file first stopped everything

Any error made the archivist open the archive again. With one content file missing, that held up every tenant's erasures,
and also the new snapshot that would have replaced the file. A slice that cannot be read now holds up only its shard.
