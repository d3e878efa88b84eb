# An older bundle held erased keys until the next snapshot was whole

Found by a tester (a model). It has no script. It is part of N7.

**How it showed.** A copy of the bundle from before an erasure was put in place. Its keys opened the person's rows for as long as
the new snapshot took. Worse, an erasure that the snapshots had signed for, and that waited for a node, then said `complete`.

**Cause.** The archive was purged only of erasures that it had not signed for, and its receipts outlived the head that they were for.

**Fix.** `ArchiveOutdated` takes the snapshots' receipts back, so open erasures are purged and verified again. Entries of earlier
releases replay as they did. The leader purges the complete ones again from the ledger, 5,000 at a time and the newest first.

An old head may list files that are gone. The purge then takes what it can from the others. An artifact whose source has no row loses
its saved text, since nothing shows that the source is alive.

**Wrong guess.** That these steps could alternate with the snapshot's. One long step of the snapshot held up all but the first.

**Tests.** `tests/simulation/bundle/test_older_heads.py`.

**Cost.** Each shard's snapshot waits for its purge, for up to 300 s a step. A new leader begins the purge again.

**Left.** That purge was not verified, and an erasure could complete in the seconds before the old head was noticed. Both were
[fixed later](completes_over_older_bundle.md). A saved row keeps its key if it gained its person under a release that logged no subjects, once the stub has forgotten her.

**Tried first.** An artifact with no recipe went only if it was known to be dead, since the missing file may come back. An erased
one then kept its key if its id had been posted again. To tell the two apart, the purge and the verifier would each need the numbers of
erased records from the replicas, which give only their keys. Taking both costs less: a living artifact whose source's file is gone
has no backup until the new snapshot is whole, and no restore could have shown it without that file.
