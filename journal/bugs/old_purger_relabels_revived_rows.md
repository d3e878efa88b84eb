# A purger of 0.2.0 gave a revived record's key to its older rows

It was left of [an earlier bug](revived_key_without_fingerprint.md), and listed as a limit until a tester (a model) saw that the token gives such a purger away.

**How it showed.** A record was deleted and written again. After that purger's next check, the gate showed the rows from before the deletion.

**Cause.** It does not say which key a row has, so its registration was answered as a publisher's.

**Fix.** A registration with no `row_key`, by the token of a custodian with no fingerprint, is judged as if its row were of the record's first life.
It gets `conflict` unless revisions put it after the deletion. That purger then reports a fault, and neither relabels nor deletes.
The proposal was to refuse only registrations with no revision, but one with a revision was relabelled too if the deletion or the next write had none.

**Test.** `test_a_purger_with_no_fingerprint_gets_no_key_for_a_row_that_may_precede_a_deletion`. The released purger was also run against real nodes.
The row stayed hidden with its own token, and was shown with an admin's. A later erasure took the row and completed.

**Cost.** That purger reports the record's later rows as faults too. If it owes a sweep, or such a row has no keys, erasures wait until it is upgraded or the
row is deleted. A publisher that shares its token gets no key for such a record until the custodian has a fingerprint.

**Fix for other tokens.** With an admin's token, or once its custodian has a fingerprint, its registrations pass for a publisher's. But it
begins each round by asking for work, and gives no `skip`. That call now gets 400 if one of its tenants has had a fingerprint or a revived record,
unless the first fix covers its token. The test is `test_a_purger_of_0_2_0_begins_no_round_in_which_it_would_relabel_rows`.

**Its cost.** With an admin's token, such a purger stops at its tenants' first revival, and erasures wait until it is upgraded or has its own token.
Where a tenant has had a fingerprint, its receipts were refused already.

**What is left.** A round that is under way at the first revival or the first fingerprint goes on until it next asks for work, and may relabel rows.
Judging every admin's or custodian's registration as an old sweep's would refuse for good the publishers that use those tokens, as the manual's does.
`test_a_purger_of_0_2_0_relabels_no_row_of_a_custodian_that_has_a_fingerprint` registers as such a round does, and is expected to fail.
