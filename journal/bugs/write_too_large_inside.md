# A write grew past a frame on its way to the shard

- **Found by** a tester (a model). Script: `write_too_large_inside`.
- **How it showed.** A write of 36 MB with `1e15` in its `meta` got 503 at every try.
- **Cause.** The numbers are written out in full, and the whole batch went in one call of over 128 MiB.
- **Fix.** Records go in parts of 4 MiB. The writes of one id must stay in one part, so a batch of over 112 MiB as it is stored
  gets 413 before anything changes. The client then sends it in halves.
- **Tests.** `tests/simulation/writes/test_heavy_writes.py`, and `tests/cluster/test_heavy_batches.py`.
- **Cost.** A batch of over 4 MiB takes one commit for each part. If a later part fails, its items are `unavailable`.
