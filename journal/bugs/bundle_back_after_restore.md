# A restored cluster took no snapshot in a place that it had abandoned earlier

**Found by** a tester (a model), with the script `bundle_back_after_restore_no_snapshots`.

**How it showed.** The bundle left a place with `--abandon`, the cluster was restored, and the bundle went back. The move was
`done`, and every snapshot failed.

**Cause.** The head there was sealed under the secret from before the restore. A head that does not open is taken for a
successor's, and never overwritten.

**Fix.** The tail tells the two apart, as it does for [an old copy](bundle_from_before_restore.md). If it is the cluster's own, a
new archive takes that head's place.

**Test.** `test_a_restored_cluster_takes_snapshots_in_a_bundle_that_was_abandoned_before_the_restore`.

**Cost.** Nothing.
