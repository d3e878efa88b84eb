# The next model's searches were called whole while they lacked later writes

**Found by** a tester (a model), with `next_model_search_whole_too_early.py`.

**How it showed.** The old model's writers added 30 records during a change. A search of the new model found 10 of 40, and was not `partial`.

**Cause.** A shard passed once over its waiting items, and its report could not be taken back.

**Fix.** It [passes again](../changing-models.md) until all that waits is recent. From version 8 it takes its report back within a minute of falling behind, for either model.

**Test.** `test_the_next_model_is_partial_until_it_has_what_was_written_during_the_change`, `test_a_model_that_falls_behind_is_partial_again_within_a_minute`, `test_steady_writes_leave_the_next_model_whole_while_its_worker_keeps_up`

**Cost.** `Reembedded` and `NextModelEmbedded` have the field `is_behind`. A primary looks through its slices every 5 s. Until an upgrade is finished, no report is taken back.
