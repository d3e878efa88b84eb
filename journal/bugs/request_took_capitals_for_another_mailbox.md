# A request in capitals could erase another mailbox's owner

Found by a tester (a model), by comparing a request's checks with a plain erasure's.

**How it showed.** A request for `YILDIZ@x.org` erased `yildiz@x.org`, and left `yıldız@x.org`. A plain erasure refuses that.

**Cause.** A request makes its own `Erase` commands, and the match folded the capitals without the check.

**Fix.** Each shard reports the subjects whose capitals an id may be, and the request is refused unless it names those too. Subjects
come from the near ids, which it had already. Aliases are only digests, so one with a dotless i also stores the digest of its dotted
form. Trying every spelling instead would cost 63 digests in each tenant for an address with six capital `I`s.

**Tests.** `test_capitals_that_may_be_another_mailbox_erase_nobody`.

**Cost.** The dotted form forgets which i had no dot, so a few harmless ids must be sent again in lower case.
