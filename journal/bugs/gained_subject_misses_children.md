# A subject that an artifact gained missed its children and its saved versions

**Seen.** An answer was quoted by another, and then posted again with its asker as a subject. Her erasure left the quote.
If the id was also posted anew before the snapshots' purge, a snapshot kept the first version past her certificate.

**Cause.** Only the new version's lineage listed her hidden record, and the snapshots knew the old one only as a stub's key.

**Fix.** The gain is logged and passed down before the post ([the reasons](../hidden-records.md#a-subject-that-is-gained-later)).
`tests/simulation/lineage/test_gained_subjects.py` has the cases, and the random schedules now check children too.

**Also.** `found` was false for somebody whose only artifact awaited its build, or had gone with another person. The first
now counts as a job, and the second makes `found` null, as a shared record does.
