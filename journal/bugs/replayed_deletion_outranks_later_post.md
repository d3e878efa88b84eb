# A replayed deletion of an artifact outranked the post after it

**Found by** a developer (a model), by reading.

**How it showed.** An artifact was deleted and posted again, and a give-up lost both. A restore from the folders of both sides
lacked it.

**Cause.** The replay of the [facts](../facts.md) gave the stub a new seqno, and the highest seqno wins.

**Fix.** The stub gets the seqno that it had.

**Test.** `test_folders_bring_back_an_artifact_that_was_posted_again_after_its_deletion`.

**Cost.** None.
