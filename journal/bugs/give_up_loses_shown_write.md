# A give-up took back a write that readers had seen

Found by a tester (a model), on seven real nodes.

**How it showed.** While the bundle was away, a reader was shown a new record, an edit and a deletion. The shard's three disks were destroyed, and the give-up took all three back.

**Cause.** A change was shown once three disks had it, and was copied to the bundle only before its reply.

**Fix.** The order is now [sync, copy, show](../carbon-bases.md#sync-copy-show), also for what an earlier primary has left.

**Test.** `test_no_reader_is_shown_a_change_that_the_bundle_lacks`.

**Cost.** From seven nodes up, jobs' results wait for the bundle.
