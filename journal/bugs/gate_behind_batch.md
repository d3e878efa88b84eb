# A heavy batch failed another tenant's searches

- **Found by** a tester (a model). Script: `gate_behind_batch`.
- **How it showed.** While one tenant wrote 57 MB of Chinese, 47 searches of another, which was erasing, got 503.
- **Cause.** A search waits until the store has applied its tenant's last tombstone, and all replicas were in a long step.
- **Fix.** The steps are [bounded](heavy_batch.md). That was not enough: 3 of 5,000 searches still failed, since a replica
  was given only 0.3 s to catch up. It now has over 1.2 s. Other replicas are asked after 0.15 s, as before.
- **Tests.** `test_a_search_outwaits_a_long_step_of_every_store` in `tests/simulation/writes/test_heavy_writes.py`, with those of the steps.
  The test on real nodes passed too. It was replaced by these, since its limits in seconds hold only with three free cores.
- **Cost.** If all stores of a shard are stuck, such a search gets its 503 a second later.
