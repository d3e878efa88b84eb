# Text that normalising makes six times as long stalled every replica

- **Found by** a tester (a model). Script: `one_record_stalls_all_replicas`.
- **How it showed.** A record with 3.8 MB of U+3316 got 503 at every try, as did some calls of other tenants.
- **Cause.** The limits count bytes as they are sent. Normalised, this was 7.5 million letters and 8 s of indexing.
- **Fix.** `server/growth.py` refuses a record or an artifact that normalising makes more than half as long again, past
  2,048 characters. Thai and Chinese with many ellipses stay well within that. Stored records are not checked, and load as before.
- **Tests.** `test_what_normalising_makes_far_longer_is_refused` in `tests/simulation/writes/test_heavy_writes.py`, and
  `tests/cluster/test_heavy_batches.py`.
- **Cost.** A new limit. The serving process normalises text that is not ASCII once.
