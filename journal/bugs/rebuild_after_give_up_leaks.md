# A rebuild turned remote records back into records

Found by a tester (a model), with the script `rebuild_after_give_up_leaks`.

**How it showed.** A tenant was spread, and its first shard was given up, refilled and then rebuilt from a snapshot older than
the spread. A person who was added to the moved records and erased was still found by searches.

**Cause.** A refill leaves a moved record's remote record under the record's seqno. The rebuild compared only seqnos.

**Fix.** It compares kinds too. A new seqno in the refill would not have helped the shards that were refilled already.

**Test.** `test_the_remote_records_that_a_reload_leaves_do_not_become_records_again[rebuild]`.

**Cost.** None. A shard that an earlier release rebuilt in this way gives those records up in [the pass at the upgrade](../upgrade-pass.md).
