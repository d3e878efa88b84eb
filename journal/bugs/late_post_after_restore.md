# After a restore, a late post brought a deleted artifact back

**Found by** a tester (a model), by reading.

**How it showed.** An artifact was posted and deleted after the snapshot. The restored cluster stored a late copy of the post.

**Cause.** The replay of the [facts](../facts.md) left a stub only where the snapshot had the artifact.

**Fix.** The tenant's first shard leaves one for each of its deletions.

**Test.** `test_no_late_post_brings_back_a_deleted_artifact_that_the_snapshot_lacked`.

**Cost.** The stubs, which the lost cluster had too.
