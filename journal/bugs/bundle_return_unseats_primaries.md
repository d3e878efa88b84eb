# When the bundle came back, no primary lasted through its checkpoint

- **Found by** a tester (a model), with records of 1,000 subjects that were written in five terms while a mirror served.
- **How it showed.** The primary passed from node to node, and no erasure completed. The bundle grew by 2 GB a minute, and each store to 3 to 6 GB.
- **Cause.** Steps and recovery segments were sized by records, so one step took seconds, and the primary was replaced. All earlier terms were folded
  in one change, so its successor began anew. The cap on what may pile up began again in each term, and did not count write backups.
- **Fix.** Sixteen subjects count as one more record. Earlier terms are folded in parts of 8 MB, each a checkpoint. A part ends only where the term's own
  primary could have made one, or with the term. The collector tells a primary whose shard has over 512 MB in no checkpoint, and that refuses writes with 429
  until its next. The bundle's own segments no longer wait for a note in the snapshots' place.
- **Tests.** `tests/simulation/bundle/test_long_outages.py`, `tests/bundle/test_recovery_segments.py`. `models/entries.py` still folds in one step.
- **Cost.** A long outage of the bundle now stops a busy shard's writes, though a mirror works. Erasures go on.
- **Left.** The number of objects still grows during an outage, and a mirror keeps those with entries of the control log while `snapshot_dir` is away.
