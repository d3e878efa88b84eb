# A restore took a redacted record from its summaries for good

- **Found by** a tester (a model), with `restore_unparents_redacted_record` and `restore_loses_summary_of_redacted_record`.
- **How it showed.** After a restore to before a redaction, a worker called before the redaction was sent again. The record's own summary vanished, and a shared one never got it back.
- **Cause.** A build declared only the parents that it had read, and removed an artifact with none. That also dropped a plain record which another shard's give-up had lost.
- **Fix.** An absent parent is *awaited*. A build leaves it out but keeps it declared, in its place, and an artifact with no other parent is set aside. The artifact's primary
  asks for awaited records until they are back, deleted or erased (`shard/jobs/awaiting.py`). A stand-in record on the record's own shard would have needed no asking, but every
  write, move and merge would have had to know it. Nightly summaries await nothing, or the record would end in two of them.
- **Tests.** `tests/simulation/lineage/test_redacted_parents.py`.
- **Cost.** `ArtifactDetail` has a new last field. While a record is awaited, the primary looks at up to 32 such artifacts a second.
