# A merge of partial copies lost a write that a failover had kept

**Found by** a developer (a model), who looked for the reverse of [another bug](merge_brings_uncommitted_writes.md). Only the simulation has shown it.

**How it showed.** A backup had synced a write, and the dead primary had not. The next term showed the record, and took an answer from it. Once the former primary and the spare were merged, both were gone.

**Cause.** The spare got only the writes of the new term.

**Fix.** The new primary first sends it the changes that may be uncommitted (`shard/replication/rollback.py`).

**Test.** `test_a_write_that_the_next_term_keeps_is_not_lost_with_a_former_primary_that_lacks_it`.

**Cost.** After a start with a member missing, up to 16 MiB for each shard. A spare that is out of space gets only what fits an eighth of its room.
