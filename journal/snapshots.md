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
same reason a rebuild must not put an old version into a replica, whose door could not tell that it is erased.

Taking a summary's key also took its recipe and parents, so a restored cluster could never have rebuilt it for the
bystanders. Such an artifact is now stored twice, once without content.

With `experiments/benchmarks/snapshots.py`, purging 8,000 people from 1 million records first took 15.6 CPU-s. The profile showed
`searchsorted` called once for each row and summary, and a fixed 1 MB sieve made for each tenant. One sieve sized to its
values brought it to 11.1 CPU-s, which is less than was hoped for. Verification takes another 5.7 CPU-s.

## The verifier is told nothing by the purge

It used to check the slices that the worker's purge had listed in memory, so skipping that loop gave a receipt for
nothing. Now the leader makes the targets from the debt before the purge, and the verifier asks a replica itself which
records they reached. The list of dead artifacts has to be taken before the purge too: it keeps growing during a burst, and
a verifier that asked afterwards would call artifacts leftovers that died a moment ago. The price is that both lists are
fetched twice. Twelve steps are skipped in turn in `tests/simulation/erasure/test_custodians.py`.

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

Any error made the snapshot leader open the archive again. With one content file missing, that held up every tenant's erasures,
and also the new snapshot that would have replaced the file. A slice that cannot be read now holds up only its shard.

## A rebuild that takes no replica out

At first each replica left its shard, was emptied and filled, and rejoined. That spent one of three copies: a scenario
that swaps the other two disks meanwhile ends in `lost write`. It passed until the spare's copy was also slowed down,
because with a few records a spare is level within milliseconds.

| Way | Why or why not |
| --- | --- |
| Build beside the old replica, and switch | Twice the disk and index memory, and a second copy that erasures must reach and receipts cover. Not built |
| Rebuild only after a spare has joined | Each replica is also copied over the network, and three nodes have no spare. Not built |
| **Replace in place what the replica holds alive with the same stamp** | The old rebuild ended by levelling with the primary, so these were the only items of the snapshot that it kept anyway |

In place, a rebuild cannot lose or revive anything, so it needs no order with erasures, can stop anywhere, and leaves the
cluster healthy. What it gives up is a start from an empty folder. Files that fail verification are repaired as always.

## Workers

One steward read and wrote all content, at 100,000 chunks a second. Now the snapshot leader sends a shard's manifest to the
steward of a node that holds the shard, gets a new one back, and commits it in the head. Nothing counts until then, so a
late or repeated task leaves only objects whose keys were never kept. Plain files need no key, so with `encrypt=false`
a purge first waits for every holder's earlier tasks. The work is in the steward and not the store, whose event loop
applies the tombstones that searches wait for.

The head used to list every slice, about 5 MB for 50,000 by calculation, and was rewritten each second. It now lists shards.
Small tenants are not packed into shared objects: a tenant that leaves could then not have its files deleted, and
20,000 tenants took only 29 s.

`benchmarks/rebuild.py` with a bucket, one run each, on a machine with a load of 25 to 45 on 32 cores. The last three
columns are from `efface bench` during a rebuild. Every run was valid.

| | Snapshot, s | CPU-s on the busiest node | Rebuild, s | Worst search p99, ms | `blocked` p99, ms | Last certificate, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 17.6 | 11.9 | 71 | 20 | 27 | 41 |
| Workers; rest twice as long as each batch took | 7.1 | 3.7 | 55 | 8.1 | 20 | 27 |
| The store's pace alone | 6.0 | 3.5 | 19 | 33 | 84 | 26 |
| The same with 20,000 tenants on 48 shards | 29 | 25 | 142 | 8.4 | 74 | 27 |
| **The store's pace, and rest as long as each batch took** | 5.5 | 3.8 | 40 | 7.4 | 85 | 27 |

The rest was kept because a rebuild has no deadline and shares the store's allowance with purges. The p99 figures do not
prove it better, and other changes came between the runs. Four shorter bursts on one cluster, without and with a rebuild
in turn, gave `blocked` p99 of 16, 49, 27 and 13 ms, and worst search p99 of 5, 25, 20 and 8 ms.

## A directory for large slices

It has been [taken out again](bugs/orphan_stays_in_snapshot.md).

A purge and its verification each read the index of every file in the slice. A filter for each file in the key file would
make the bundle grow with the data, which the key tree was chosen to avoid. So one more object beside the files maps
digests to files, and an erasure reads a page of it for each of the person's records. It costs 0.9% more bytes.
Verification uses it too: it is sealed and immutable, and made from the indexes that verification would read otherwise.

CPU-s to purge and verify one person in a tenant of 1 million records:

| | Every index | Directory |
| --- | --- | --- |
| No summaries | 0.50 | 0.06 |
| 20,000 summaries | 0.98 | 0.69 |
| 20,000 summaries, and 8,000 people | 3.7 | 4.0 |

The guess that records were most of the cost was wrong: decoding every summary's sources is the larger part, and remains.
Listing sources in the directory would take four entries for each record of the whole tenant, sorted in one process.

## What snapshots and rebuilds cost

`python benchmarks/rebuild.py --place s3://BUCKET` runs six nodes and one SeaweedFS on one busy AMD EPYC machine, with
1 million chunks of 16 dimensions and their summaries. Each figure is from one run, made before snapshots read back what
they reuse.

| | 2,000 tenants on 12 shards | CPU-s, all nodes; the busiest |
| --- | --- | --- |
| First snapshot | 5.5 s | 18; 3.8 |
| Rebuild | 40 s | 95; 18 |
| 1,000 erasures in 20 s during a rebuild, to the last certificate | 27 s | |

With 20,000 tenants on 48 shards the first snapshot took 29 s, since each slice is three objects: records, summaries and
keys. Snapshots and rebuilds on separate machines have not been measured.

`python experiments/benchmarks/snapshots.py` times one shard's part alone, in a folder on the same machine: 1 million records of 4 chunks
with 64 dimensions, 19,000 summaries and 1,000 tenants.

| | CPU-s | Bundle |
| --- | --- | --- |
| First snapshot, 1.9 GB | 14 | 1.5 MB |
| A snapshot with no changes | 5.0 | |
| Reading everything back | 7.9 | |
| Purging and verifying one erasure | 0.01 | |
| The same when one tenant has all the data, on a busier machine | 5.1 | |
| Purging and verifying 8,000 erasures, a tenth of all records | 5.4 | 21 MB |
| The largest tenant leaves | 0.03 | |
