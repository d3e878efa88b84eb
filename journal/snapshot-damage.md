# Damage in a snapshot

## The problem

One flipped bit stopped a restore at that file, and every later snapshot inherited it, since rows were reused unread. A bit in
an index held erasures open while the cluster said that it was healthy.

## Repair is a new snapshot

| Way | Why or why not |
| --- | --- |
| Write the row again in place | A row's key seals one frame under a zero nonce, so any other bytes would break it. Not built |
| Patch each snapshot with the replica's present items | With the index lost nobody knows which items, and a range may have moved to another shard since. Not built |
| **Mark the snapshot, keep it, and take a new one** | One mechanism for a row, a file, a key file, a manifest and the head |

The damaged snapshot is kept because it may hold the last copy of something, and a copy of the folder may have the file whole.
For the same reason an erasure drops the keys of an unreadable file only once a whole snapshot does without it.

Damage is believed only from the leader's own worker, between two looks at the pulse. Otherwise one node's stale mount
would make the cluster destroy sound keys.

## Two copies of what is shared

A frame was already sealed by itself, but a bit in the heads, the index, a key file, a manifest or the head cost from a file to
everything. Each is now written twice. Parity would be smaller, and needs a library and a format; these parts are small.
A test flips every seventh byte of every object, and loses at most one record and what was made from it.

`experiments/benchmarks/snapshots.py 200000 200 1600`, one run each on a busy machine:

| | Before | After |
| --- | --- | --- |
| Content, MB | 356 | 382 |
| Bundle after 1,600 erasures, MB | 2.1 | 4.3 |
| First snapshot, CPU-s | 4.4 | 4.0 |
| A snapshot with no changes, CPU-s | 0.23 | 1.5 to 2.0 |
| Purge; verification, CPU-s | 0.87; 0.33 | 0.91; 0.38 |

Reading back what is reused is the real price. Scrubbing alone would leave `ready` unproved for as long as a pass takes.

## A lost record takes its lineage along

Leaving out a damaged row is not enough. A summary made from it would be restored with a source that no head explains, and
no erasure of that person could find it. So such an artifact is loaded without content and rebuilt. The first version knew of
the loss only while reading. A test of an erasure that drops a file showed the gap: the snapshot then no longer lists the file,
so it read as whole. The view now remembers that it is partial.

## A head that goes back

An older head holds erased keys, and names files that are gone. The log now carries the head's version with each receipt. Purging
the old head again would need every tombstone since, and the replicas forget whose a record was. So a new snapshot is taken
with no reuse, and all earlier ones are destroyed. A count of commits would not do as the version, since two copies can each count
past the other; the leader's turn starts from the log's position instead.
