# A sweep's empty registration was taken for the lost record

Found by a tester (a model), with `sweep_empties_awaiting_summary`, `sweep_blocks_resent_redaction` and
`expire_deletes_swept_lost_record`. The last two were new since 0.2.0.

**How it showed.** After a restore, a sweep registered a lost record before its source sent it again. Its summaries were built from no text and
stayed so. Its repeated redaction was refused, which left it with no text. An expiry by `$ne` deleted it, and with it a living row.

**Cause.** Three rules took a record whose text had never been set for one whose text was empty.

**Fix.** A record's first chunks count as an edit. The logged redaction is taken again while no text has been set. `expire` refuses a filter
that matches a record which holds nothing. Builds still get the registered record, with no text, until it is sent again: a tenant whose text lies
only outside never sends any, and its workers need the record's id.

That was wrong for a record that had text. Its fact now says so, and its marker then has `awaits_text`, which a registration keeps and any
write of its text clears. A lost redaction gets that flag when it is registered, since the log shows that a write is owed. Builds other than nightly
ones await such a record. A first try looked up each build's parents in the log, which covered only redactions. The catalog now lists the flagged
records, so other builds pay nothing. A record's first text waits for the bundle, as its first subjects do. Facts of 0.3.0 say nothing of text.

**Test.** tests/simulation/outside_stores/test_swept_records.py, and `test_a_record_that_holds_nothing_is_not_expired_for_lacking_a_key`.

**Cost.** One more build when an empty record gains text, and one more refusal of `expire`.
