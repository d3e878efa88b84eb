# Writes were in neither a snapshot nor a carbon

Found by a tester (a model), with `deleted_snapshot_loses_writes` and `lost_binder_ends_carbons`, in [the copies of writes](../carbons.md).

**How it showed.** On seven nodes, the newest snapshot was deleted, or a binder was lost during a restart. A later give-up lost acknowledged writes, with no warning.

**Cause.** A binder did not record which snapshot its carbons build on.

**Fix.** It does. A primary that finds no such snapshot begins one, and a give-up from an older one warns. To keep carbons until the oldest
snapshot goes was rejected: the binder would list a week's, and each write replaces it.

**Test.** `test_writes_that_are_in_no_snapshot_and_no_write_backup_get_a_new_snapshot`.

**Cost.** A snapshot that nobody asked for. The writes are still exposed until it is ready.

## The deletion is now refused

A give-up just after the deletion still lost the writes. Now a primary logs `CarbonsBuildOn` before it drops any carbon, and the log deletes
the last snapshot that they build on only if no other is kept. So the log decides a race between the two. An operator who needs room must
delete the older ones first. Damage to that snapshot, or a lost binder, still exposes writes until the next one is ready.
The test is `test_the_snapshot_that_has_taken_the_place_of_carbons_is_deleted_only_after_a_newer_one_or_last`.
