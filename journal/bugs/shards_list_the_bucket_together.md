# After a restart, the shards drowned the bucket in listings

- **Found by** a tester (a model), on 45 machines with 120 shards.
- **How it showed.** After the loss of a minority, 97% of searches failed for over 14 minutes. MinIO had 1,170 listings in hand.
- **Cause.** Each shard's primary listed and read the recovery log. Every 5 s it sent the same call to one more voter, and after 120 s all began again.
  No shard got to a checkpoint, so the log could not shrink.
- **Fix.** [One recorder reads for all](../shared-reads.md), in rounds, and is never replaced for being slow.
- **Tests.** `tests/simulation/bundle/test_shared_reads.py`, `tests/simulation/availability/test_overloads.py`.
- **Cost.** A bucket's segments get a longer name from version 8. That entry has the cost in time.
