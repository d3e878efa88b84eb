# A preview of many people who share a record was never answered

- **Found by** a tester (a model). Script: `preview_reply_too_large`.
- **How it showed.** A preview of 3,000 of one record's 6,000 subjects got 503 at every try, so `efface erase --list` erased nobody.
- **Cause.** A shard sent each target's other subjects as a set of its own: 160 MB, over a frame.
- **Fix.** A shard sends groups of subjects, and each target names its groups. A record with over 32 subjects is one group,
  however many targets it has. `server/other_subjects.py` counts them over all shards, in steps.
  Cutting the call into parts was weighed: the totals need all targets at once, and the bytes would only have come slower.
- **The same mistake elsewhere.** The search for near ids read such a record again for each target, if the ids had capitals.
  It now reads it once.
- **Tests.** `tests/simulation/reads/test_heavy_reads.py`, and `tests/cluster/test_heavy_previews.py` on real nodes.
- **Later.** The lists of ids, which also grow with the targets, [got a limit](reply_fills_a_frame.md).
