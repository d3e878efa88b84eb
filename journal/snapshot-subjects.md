# A snapshot's row takes its subjects with it

## The problem

A purge took the keys of a person's rows. The heads and the index of a content file had one key for the whole file, and went on
listing each row's subjects. With the bundle and the audit key, they confirmed a guess of who had which record. They could not be
rewritten under a new key, since every copy of the snapshots must go on opening with the current bundle.

The same index made a lone erasure dear. Purging and verifying one person in a million records took 2.1 CPU-seconds, and 5.1 on a
busy machine. Nearly all of that was Python: a set of every digest, and one decoding for each summary's sources.

## The options

| Option | Result |
| --- | --- |
| Mask each row's subjects under its key, with the BLAKE2b tree | Built earlier and dropped. Each purge must derive every key, which took 172 ms for 100,000 rows in place of 3.4. Verification also missed a plain frame that an old copy had brought back. |
| A directory or a filter by subject, so that most files are not read | Not built. Whatever finds her rows in files that never change finds them after her erasure too. It is the leak again, by file in place of by row. |
| Pairs sorted by subject, each under a key of its own, and a binary search | Not built. The gap that her pairs leave still gives about 12 bits of her digest, and most files have only one gap. |
| A puncturable function of the subject for each slice | Not built. It costs about 64 hashes for each subject that is saved, and the verifier cannot look for her once she is punctured, so a purge would need two commits. |
| No subjects in the index, and a purge by the replicas' lists alone | Not built. After a restore or a forgotten marker, no replica knows the row. |
| **Masks, with a tree that is derived a level at a time** | Chosen. |

The wrong guess had been that deriving every key must be slow. It was slow because each node was one call from Python. With AES under
a fixed key and its input fed forward, which is how libraries for distributed point functions expand such trees, a level is one call.

- A node has 128 bits, where it had 256. A row's AES-256 key is its leaf and 128 secret bits of the file. So whoever has only the
  snapshots still faces 256 bits, and whoever also has a later bundle faces 128.
- Verification can no longer tell whose a row without a key was. So with `encrypt=false` it now demands that the frame of *every*
  such row is zeroed, which is stricter. The purge and the verifier each read every plain file that has lost a row.
- A stub that names her has no body, and used to keep its key. It now loses it.
- A replica may purge later than the one that the archive followed, and hand a snapshot a stub that still names her. The snapshot leaves
  out of stubs each subject that the archive has signed for.

## What it gained

`python experiments/benchmarks/snapshots.py 1000000 1`, old and new at the same time on two cores, one run each. The figures are CPU-seconds.

| | Before | After |
| --- | --- | --- |
| Purge; verify, one person | 0.89; 1.24 | 0.15; 0.17 |
| The same, 8,000 people | 2.67; 0.99 | 1.48; 0.57 |
| The bundle after that, MB | 20.8 | 11.8 |
| A full snapshot; an unchanged one; reading it all | 13.6; 5.6; 5.3 | 12.1; 4.9; 4.3 |

The gain is from columns in the verifier, and from decoding the sources of many summaries together. An erasure still reads every index
of its tenant's slice, at 56 bytes a row. That is the price of having no directory by person.

## Deleted records

A file is reused while half of its rows are current, so a deleted record's row kept its key long after the last snapshot that showed it.
Retention now takes the keys of rows that no snapshot shows, if no snapshot shows a living version of their item, and of the unshown
artifacts that were made from them. Taking every unshown row would be simpler, but a tree is worn once about 2% of its rows have gone,
and a tenant with many updates would then write all its files at each snapshot. A tenant that deletes so many pays that now.

## What is left

- Files of earlier releases keep their pairs. No new snapshot reuses them, so they go with those releases' snapshots.
- A row without a key still shows its record's digest and how many subjects it had. If a tenant has had one erasure, those rows are hers.
- The control log lists the records that each pass of erasures reached, for ever.

The tests are `tests/snapshots/test_traces.py` and `tests/simulation/erasure/test_forgetting.py`.
