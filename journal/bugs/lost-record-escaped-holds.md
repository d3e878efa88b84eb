# A record that a restore had lost escaped holds, deferrals and requests

Found by testers (models), with `lost_impersonal_record_is_not_held`, `held_persons_lost_record_is_deleted`,
`request_misses_lost_record_that_began_impersonal` and `deferred_erasure_misses_lost_redaction`.

**How it showed.** A record began as impersonal after the snapshot, gained a person, and was lost. Its deletion then passed a hold, so its text could not
be sent again. Her request was `complete` without it, and her words came back with the lost writes. A deferral likewise missed a lost redaction.

**Cause.** A lost record has four forms, and holds, deferrals, requests and writes each knew some. The replay made no marker for a record with no subjects.

**Fix.** `engine/lost_records.py` knows all four, and every caller asks it. The replay marks impersonal records too. Those that 0.4.0 has restored
with no marker are found by their subjects in the log. A lost redaction still gets no marker, since builds know it by its absence.
A hold also counts a lost record as matched, and refuses its `merge` and a late merge's deletion of it.

**Tests.** `tests/simulation/policies/test_lost_records.py` runs each form against each caller.

**Cost.** A marker for each lost impersonal record, until it is sent again. After a loss, a request makes two more queries for each id in each tenant.
A record that never had a subject, and that 0.4.0 has restored, has left no trace for a hold to find.

**A fifth history,** which a tester (a model) found with `lost_revived_record_is_deleted`: a redacting deletion and then a write, both after the snapshot.
The replay made no marker under any key that a redaction had given, and the log showed only the deletion. So a new deletion passed the hold, and the text got `stale`.
The replay now marks a write that has followed a redacting deletion as lost, since no build awaits that key. The tests run this history too.
A record that 0.4.0 has restored in this state has no marker, so send it again before any deletion.
