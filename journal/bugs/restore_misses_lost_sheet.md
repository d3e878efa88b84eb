# A restore undid the deletions of a sheet that the bundle had lost

Found by reading the design, as was the loss of a forgotten record's fact.

**How it showed.** A record was deleted after a snapshot, its sheet was removed, and a restore served the record and said nothing.
And when a running primary saved lost facts again, it left out that a marker had been forgotten. A restore then gave the id's
next record to its former person, whose erasure took it.

**Cause.** Only a listing said which sheets there were. Facts were saved again from the slice, which has no forgotten record.

**Fix.** [A binder](../facts.md#the-binder) lists a shard's sheets, and the log says that it has a binder. If either is missing or
damaged, a restore needs `--trust-backup`, and a give-up warns. Any primary now notices a loss, and not only one that had seen the
sheet. It also notes as forgotten each record that has facts left and is no longer in the slice.

A third lead, that the markers which a loss leaves are never forgotten, did not show. Those of deleted records are forgotten. That
of a lost record stays on purpose, until it is written or deleted, since its source still has the record.

**Tests.** `tests/simulation/bundle/test_lost_recovery_records.py`.

**Cost.** A restore reads all sheets before it claims the bundle. After any loss, the primary saves the facts of all its tenants again.
