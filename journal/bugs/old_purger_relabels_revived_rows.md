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

**What is left.** An old purger is not recognised if it uses an admin's token, or once its custodian has a fingerprint, as when it is left running beside an upgraded one.
Judging every custodian's token so would end the second case, but would refuse for good the publishers that share one, which the manual allows. That was not tried.
`test_a_purger_of_0_2_0_relabels_no_row_of_a_custodian_that_has_a_fingerprint` is expected to fail.
