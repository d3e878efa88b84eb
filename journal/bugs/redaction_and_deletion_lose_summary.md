# A redaction and a deletion together destroyed a summary

- **Found by** a tester (a model), with `redaction_and_deletion_lose_summary`.
- **How it showed.** One parent of a summary was redacted, and the other was deleted before the next purge. The summary was deleted for good, though the redacted record lived.
- **Cause.** An artifact holds a redacted record's old number until it is given the new one. The check for a last parent took that dead number for an erased record.
- **Fix.** `shard/jobs/fates.py` resolves each parent to living, awaited, deleted or erased, by the record's current key. Deletions and builds both ask it, in place of two rules of their own.
- **Tests.** `tests/simulation/lineage/test_redacted_parents.py`.
- **Cost.** None.
