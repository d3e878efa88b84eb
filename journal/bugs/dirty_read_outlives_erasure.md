# A summary of a lost write outlived its subject's erasure

**Found by** a tester (a model), with `dirty_read_outlives_erasure`.

**How it showed.** A get showed an unreplicated write that added Bob and his words to a ticket. The primary died, the
write was lost, and the reader posted its summary with the ticket as parent. Bob's erasure completed, and every node
still served his words.

**Cause.** Every replica showed an item as soon as it had it, and a parent record has no version. A record's first write
had the same flaw: lost, and then written again without Bob, the id took the summary.

**Options.**

| Option | Why, or why not |
| --- | --- |
| Every read waits for the commit of what it shows | A shard with one replica left commits nothing, and must answer searches |
| Keep the old version in the index until the commit | A purge may shred its text meanwhile, and verification would find two versions |
| Let a pair in `LogSubjects` always bind | A first write logs none, and a write that the bundle held up would cost a bystander's record |
| **Commit the subjects first, and hold back only new records** | Neither needs two versions. A new record has none to hide |

**Fix.** A write that adds subjects to a stored record first puts the old content with the new subjects, and changes the
content once that is committed. From then on it is never called refused. A new record is stored at once, but no search or
get shows it until the primary has confirmed its commit to that member, and it is acknowledged after that. A new term
shows what it has kept once the members are compared.

A job may get such a record: its result is refused in any later term, and in this one is committed after the record.
A suggestion names no record, so nothing can descend from it.

**Tests.** `tests/simulation/reads/test_dirty_reads.py`: gets and searches, updates and first writes, on the primary and on a backup.

**Cost.** A write with new records takes one more round trip to the members, with no fsync. A write that adds subjects
stores the record twice and waits for a commit per 64 records, and its tenant's other writes to that shard wait with it.
If it fails in between, the record keeps the subjects, as a 503 always allowed.

**Left.** A replica that starts while all its peers are down shows the new records that it has, committed or not.
