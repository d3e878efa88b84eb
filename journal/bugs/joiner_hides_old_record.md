# A returning replica withheld acknowledged records

**Found by** a tester (a model), with `joiner_hides_old_record`. It came with the fix of
[`dirty_read_outlives_erasure`](dirty_read_outlives_erasure.md), and was in no release.

**How it showed.** A node returned while commits were slow, and batches each updated an old record and added a new one.
For up to 2 s it was in sync, and yet the old records got 404 and were missing from its searches.

**Cause.** A change said only that it had new records, and each member took those that it lacked for new. A member that
is being copied lacks old ones too.

**Fix.** A change names the records that the primary did not have, and a member holds back just those. That also covers
the opposite mistake: a member that still had a lost write of the same id showed the new record before its commit.

**Tests.** `test_a_returning_replica_holds_back_only_the_new_record_of_a_batch` in `tests/simulation/reads/test_dirty_reads.py`;
the opposite mistake in `tests/engine/test_door.py`.

**Cost.** A change carries the key of each new record once more.
