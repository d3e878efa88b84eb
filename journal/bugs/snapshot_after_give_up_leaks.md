# A snapshot after a give-up held moved records on two shards

Found by a tester (a model), with the script `snapshot_after_give_up_leaks`.

**How it showed.** As in [rebuild_after_give_up_leaks](rebuild_after_give_up_leaks.md), after a restore of the next snapshot.

**Cause.** The snapshot took the old record's row for its remote record, which had the same seqno.

**Fix.** No file is reused that can give a record of another shard. A restore, like a refill, loads such a record as its
remote record, which mends the snapshots that earlier releases wrote.

**Test.** `test_the_remote_records_that_a_reload_leaves_do_not_become_records_again[restore]`.

**Cost.** As in [moved_record_stays_in_snapshot](moved_record_stays_in_snapshot.md).
