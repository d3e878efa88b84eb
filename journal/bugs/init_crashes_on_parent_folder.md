# `init` ended in a traceback and left half a cluster

**Found by** a tester (a model), with the script `init_crashes_on_parent_folder`.

**How it showed.** `snapshot_dir` was a folder that holds the default bundle.

**Cause.** The two were compared only once the first node's folder had been written and read back.

**Fix.** [The check for links](bundle_inside_snapshots.md) comes before anything is written.

**Test.** `test_a_snapshot_dir_that_holds_the_default_bundle_is_refused_before_anything_is_written`.

**Cost.** Nothing.
