# An import after a restore skipped a redacted record in silence

**Found by** a tester (a model), with the script `resync_skips_redacted_record`.

**How it showed.** A ticket was redacted after the last snapshot, and the cluster was restored. A full export has no
`redact` column, so the ticket's row was left out as stale, "a later revision is stored", with exit 0. None was stored.

**Cause.** The log keeps a redaction's revision through a loss, and [bars writes at that revision](old_text_at_redactions_revision.md).
A barred write got `stale`, which tells its sender that nothing is due, whether or not the redacted version was still there.

**Fix.** While no text is stored, such a write gets `unordered` and an older one `stale`, each with a `reason`. Both make
bad rows, unless a later row stores the record. `--resend-redactions` sends just those rows as the redactions, and a restore or a
give-up says so beforehand. The reasons were statuses at first, but 0.3.0's client then failed the whole batch as "not efface's".

**Why the row is not simply stored.** An officer may have chosen the revision, and the source's own event with that number
then has the old text, which would come back after its certificate. Only a digest of the redacted text could tell the two
apart. In the log it would outlast later redactions and erasures, and confirm guesses at what they removed. In the bundle's
facts it could be purged, but sheets are dropped once a snapshot covers them, so each lost record would need a marker for
it too. That was not built, and redactions of earlier releases would have no digest in any case.

**Tests.** `test_after_going_back_the_record_is_absent_until_it_is_sent_again`, for snapshots, folders and give-ups, and
`test_an_import_names_the_rows_that_a_lost_redaction_keeps_out_and_can_send_it_again`.
