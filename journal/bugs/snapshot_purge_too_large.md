# The archive's purge outgrew a message

Found by a tester (a model), with the script `snapshot_purge_too_large`. An earlier review had noted the limit of an hour.

**How it showed.** One call reached 280,000 records of 30 erased people each. It stayed `verifying` for ever, and so did every
later erasure on that shard.

**Cause.** The replica listed all the erased heads in one reply. Three more things grew without a bound: the dead artifacts
in the leader's call to a worker, the counts in the archive's receipt, and the time to save one slice, which had an hour.

**Fix.** `ListErased` gives keys in pages, also within one person. Dead artifacts go in parts of 4 MiB, and the counts through
`hand_in`. A task has no time limit: it is given up when its worker stops running it.

**Tests.** `test_the_records_that_erasures_reach_are_listed_in_pages`, `test_dead_artifacts_are_sent_to_the_workers_in_parts`,
`test_the_counts_of_the_archives_receipt_go_in_parts`, `test_a_slice_may_take_over_an_hour_to_be_saved`.

**Cost.** None. A shard's erasures still wait while one slice is being saved, now once and not at each failed try.
