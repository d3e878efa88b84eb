# A revived record was in two nightly summaries

**Found by** a tester (a model), with `revived_record_in_two_summaries.py`.

**How it showed.** A summarised record moved in a spread, and was deleted and written again before its summary was rebuilt.

**Cause.** It got a new number on its new shard, and the nightly job asked the other shards about a revived record only if its number was below the watermark.

**Fix.** It asks about every revived record, and the watermark passes those that it leaves out.

**Test.** `test_a_moved_record_that_is_deleted_and_written_again_is_in_one_nightly_summary`

**Cost.** None.
