# Verifying one erasure without rereading the tenant

## The problem

The purge of one person was local, and its verification was not. It read every slot table and every summary of the tenant:
137 MB and 0.85 to 1.07 s for a person in a tenant of 4 million chunks, whose purge wrote 0.4 to 1.7 MB. Verification may not
ask the purge where to look, since a purge that misses a frame would miss it twice.

## The idea

Induction. A file that verification found clean is still clean, unless it has changed, or names a new tombstone, or holds
an older frame of a key written since, or holds a summary of a record that has died since. So verification keeps its own
notes of each file: the operating system's change stamp, and a 32-bit hash of each key and subject. These answer the first
three. A look that uses them can only say "clean". On any doubt, a whole look decides.

## The fourth question

Which files hold a summary of this record? Only the last option was built; the others are arithmetic.

| Option | Memory, bytes a chunk | Why not |
| --- | --- | --- |
| Ask the catalog's ancestry | 0 | It is the purge's own index |
| A second ancestry, built from the files | 5.6 | The budget for all lineage is 12 |
| For each file, a bitmap of the numbers that its summaries name | 0.6 | A person is in about 100 summaries, so every file of summaries matches |
| **For each number, a count of the summaries that name it** | 0.25 | |

The count cannot say where a summary is, and need not: a dead record's count must be zero. It must fall when a summary
goes, and by the next look that frame is zeros. So the shelf names the frames that it is about to shred, and verification
reads them once more. Nothing rests on the shelf's word. A frame that it fails to name leaves a count too high, and one that it
names and then leaves is read again as new.

A count stops at 255. The death of such a record costs a whole look, as does the first look after a start, and one after
a replica has dropped an unacknowledged write, which leaves no grave to find.

## Result

One tenant of 4 million chunks of 64 dimensions with four summaries over each record, on one node of a busy machine;
`experiments/benchmarks/big_shard.py`. The people differ between the columns.

| One person | Whole look, 6 people | With notes, 20 people |
| --- | --- | --- |
| Read | 137 to 152 MB | 3 to 63 MB, median 13 |
| Verification | 0.85 to 1.07 s | 0.11 to 0.41 s, median 0.17 |
| The first after a start | | 159 MB, 1.4 s |
| The first after 8,000 people, with their summaries being rebuilt | | 86 MB, 2.1 s |

What is read is now the 512 KB slot table of each file that holds one of the person's records or summaries. In
`tests/storage/test_incremental_scan.py` a tenant twenty times as large costs less than twice the reading.

The floor of 0.1 s is the walk over the index and the suggest list, which are in memory and are still looked through whole.
The audit uses no notes, and rereads every byte.

## It passed when the purge was skipped

A review made one step of the purge do nothing, and the erasure still completed. Three things came from the purge: the
files were judged only as far as the last shred said it had come, the index excused every row on the purge's to-do list, and
nobody looked at the index of a tenant erased whole, or at a former replica. The test of the day missed the first because its
stand-in for the shred advanced that claim by hand.

| Option | Why, or why not |
| --- | --- |
| Stop writes, and judge the whole slice | A purge and its check take seconds on a large slice |
| Judge everything up to the moment of verification | A record replaced a moment ago looks like a leftover |
| **The verifier notes the end of the files, and how many rows were hidden, before the purge** | All before that must be clean. The shred's claim can only widen the range, and later slots must name no tombstone |

So a custodian has three steps, not the two that were planned: mark, purge, verify. The first draft had the steward make
each a call, which would have sent the mark over the network and left a gap in which a search refills a cache. The driver
now runs in the process that holds the copies. A serving process does all three in one turn of its loop, so it needs no
mark, and can ask that its reply buffers be all zeros.

A closed index cannot be walked. Each writer's blocks are counted where they are taken and wiped, and a slice is gone
when that count is zero. Retired blocks are the one place where the verifier acts: any add retires some, so it gives them
their chance to be wiped, and then fails on any that is older than its start.

`tests/simulation/erasure/test_custodians.py` skips each step in turn. It was written first, with `test_engine_faults.py`: 27 of
their 44 cases failed, some only because they name a step that did not exist yet. A skipped fsync,
or a file that was deleted without being overwritten, cannot be seen through the file system afterwards. [Both are now made good](bugs/verification_misses_skipped_step.md).

The audit passed no tombstones at all, so it could not find a record that came in after its erasure. Handing it all of
them would mean reading 30 million for each slice, so it looks the slice's own digests up in the log's table.

## The suggest list

Every verification copied and recounted the whole list, which took 5.7 s for a million phrases (measured on commit 9481f4a). Memory has no change
stamp that the operating system keeps, so the files' induction does not carry over as it is.

| Option | Why, or why not |
| --- | --- |
| Read what the purge says it has touched | A block that it misses is missed twice |
| **Note how many phrases and links each block holds, and require the notes to add up** | The list's word that a block has changed is only a hint. A block that it fails to name or to clean keeps its old note, and the total is then wrong |

The records that the files show as dead are looked up in the list one by one. The audit still recounts everything.
