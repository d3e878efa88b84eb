# A later custodian's old purger attested a row with a key of a later life

Found by a tester (a model), with the script `later_custodian_attests_long_key`.

**How it showed.** A record was revived, and then a custodian with a purger of 0.2.0 was added. Its row got a key of 48
letters and its task one of 40, so it attested with her row in place.

**Cause.** A custodian with no fingerprint only stopped further counting. Lives that had been counted were still given
out.

**Fix.** One fact that never reverts decides both: once a tenant has had a custodian with a fingerprint, lives count,
and receipts with none are refused. To refuse them in every tenant would also stop purgers that work.

**Test.** `test_a_purger_with_no_fingerprint_is_refused_once_lives_have_been_counted`.

**Cost.** When one of a tenant's purgers is upgraded, its erasures wait until the others are too.
