# Verifying one erasure without rereading the tenant

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [verification.md](../verification.md) or rewrote there.

## The index and the suggest list

Both were still walked whole, by the purge and again by verification: over a second in a full shard, and 5.7 s for a million
phrases. Memory has no change stamp that the operating system keeps, so the files' induction did not carry over as it was.

| Option | Why, or why not |
| --- | --- |
| Read what the purge says it has touched | A list that it misses is missed twice |
| A second map from rows to lists, the verifier's own | 2 more bytes a chunk, and none for runs, pages or phrases |
| **Note how many live rows each list, run and page holds, and require the notes to add up** | The purge's word is only a hint. What it fails to name or to clean keeps its old note, and the total is then too high |

The totals are the rows that are live now, which hiding sets and the purge does not. A suggest list is judged alike, by blocks.
The sum has two traps. A list that still holds a hidden row must get no note, or the next purge could skip it and still balance.
And rows are hidden while verification runs, so the last step rereads their lists at once with the sum. A test found a third:
after a wrong centroid, that last step noted the list as sound, and a second look passed.

The purge finds a row's list in a map of 2 bytes a row, made by the first purge after a start or a training, and skips the runs whose
lowest and highest rows rule the erased out. Parts under 262,144 rows are still walked whole.

`python benchmarks/start.py FOLDER erase`: 16.7 million chunks of 384 dimensions and 83,500 summaries, one person whose 12 records
lie in 12 files. Both ways ran in one process, twice, on a machine with a load of 30 to 39 on 32 cores.

| | Purge, s | Verification, s |
| --- | --- | --- |
| The whole index, 8 people | 0.53 to 1.03 | 0.75 to 1.06 |
| **Only her lists and runs, 36 people** | 0.18 to 0.66, mostly 0.3 | 0.16 to 0.33 |
| The first after a start | 1.4 to 2.2 | 13 to 15 |
| The second | 0.3 to 0.6 | 0.9 to 1.9 |

The aim of 0.3 s for both was not reached there. What is left is hers: 33 runs to rewrite, 48 syncs and 24 slot tables to read.
Fresh huge pages for the rewritten runs took 0.24 s, and 0.05 once each old run was wiped before the next was written.
