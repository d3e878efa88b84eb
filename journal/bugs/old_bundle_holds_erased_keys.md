# An older bundle held erased keys until the next snapshot was whole

Found by a tester (a model). It has no script. It is part of N7.

**How it showed.** A copy of the bundle from before an erasure was put in place. Its keys opened the person's rows for as long as
the new snapshot took. Worse, an erasure that the snapshots had signed for, and that waited for a node, then said `complete`.

**Cause.** The archive was purged only of erasures that it had not signed for, and its receipts outlived the head that they were for.

**Fix.** `ArchiveOutdated` takes the snapshots' receipts back, so open erasures are purged and verified again. Entries of earlier
releases replay as they did. The leader purges the complete ones again from the ledger, 5,000 at a time and the newest first.

An old head may list files that are gone. The purge then takes what it can from the others. An artifact whose source has no row loses
its text if it has a recipe. With no recipe it goes only if it is known to be dead, since the missing file may come back.

**Wrong guess.** That these steps could alternate with the snapshot's. One long step of the snapshot held up all but the first.

**Tests.** `tests/simulation/test_older_heads.py`.

**Cost.** Each shard's snapshot waits for its purge, for up to 300 s a step. A new leader begins the purge again.

**Left.** The purge of complete erasures is not verified; the new snapshot ends all doubt. An erasure can complete in the seconds before
the old head is noticed. An erased artifact with no recipe keeps its key if its id was posted again and its source's file is gone:
`tests/known_bugs/test_backup_limits.py`.
So does a saved row that gained its person under a release that logged no subjects, once the stub has forgotten her.

**Weighed, and not built.** Taking every artifact with a missing source would close the first, and lose the only saved text of living
ones, which `test_an_older_bundle_that_lacks_a_file_loses_erased_keys_and_keeps_what_cannot_be_rebuilt` forbids. To tell the two apart,
the purge and the verifier would each need the numbers of erased records from the replicas, which give only their keys.
