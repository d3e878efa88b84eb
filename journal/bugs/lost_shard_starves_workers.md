# Builds that waited for a lost shard kept workers from all other jobs

- **Found by** a tester (a model), with the script `lost_shard_starves_workers`.
- **How it showed.** With 3 of 7 nodes dead, 8 of 12 tenants on healthy shards had no embeddings after 60 s.
- **Cause.** Each such build waited 5 s for the shard inside a worker's lease call, and was tried again after 0.5 s.
- **Fix.** A read that takes over a second goes on only while its shard answers a small call. Otherwise the shard counts as
  silent in that process, and its builds wait in `Blocked`, which asks each shard in a task of its own. A lease call returns
  what it has after a second.
- **Test.** `test_builds_that_wait_for_a_lost_shard_hold_up_no_other_job_and_go_on_when_it_is_back`
- **Cost.** One wait of 2 s for each store process and silent shard. A read from a shard that cannot answer anything within a
  second is begun again.
