# A purger of 0.2.0 gave a revived record's key to its older rows

It was left of [an earlier bug](revived_key_without_fingerprint.md), and listed as a limit until a tester (a model) saw that the token gives such a purger away.

**How it showed.** A record was deleted and written again. After that purger's next check, the gate showed the rows from before the deletion.

**Cause.** It does not say which key a row has, so its registration was answered as a publisher's.

**First fix, in 0.3.0.** A registration with no `row_key`, by the token of a custodian with no fingerprint, was judged as if its row were of
the record's first life. With other tokens, a call for work with no `skip` was refused once a tenant had a fingerprint or a revived record.
That put a flag on every write, and left the round that was under way at the first revival or the first fingerprint.

**Fix.** Every call for work with no `skip` gets 400, so such a purger begins no round. The flag is gone.

**What is left.** A round that outlasts the upgrade of all nodes. The upgrade's first step stops the purgers.

**Test.** `test_a_purger_of_0_2_0_begins_no_round`.
