# A person whose only record went with another's erasure is reported as not found

Known from the first work on [reports](../../reports.md). Open.

**How it shows.** A ticket names Ada and Ben. Ada's erasure takes it. Ben's later erasure says `found: false`, as for a
typing error. It did find nothing, and the command and the report name both causes.

**Why it is open.** To tell the two apart the cluster must keep Ben's digest after the purge. We looked at three places.
In the stub, or beside the reached records in the log, it says for ever, to anyone with the audit key, with whom the
erased person had to do. That is a fact about Ada, and hiding her wins. As an item of its own in the slice it would
be harder to link, but needs a new kind of item in the segments and the snapshots. With nothing kept, every erasure that
matches nothing would have to say "unknown" once its tenant has lost one shared record, which ends the warning for typing errors.

**Test:** `test_a_person_whose_record_went_with_another_is_not_reported_as_unknown`, expected to fail.
