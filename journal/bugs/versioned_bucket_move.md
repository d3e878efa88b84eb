# A bundle could not be moved out of a bucket that keeps versions

Found by a tester (a model), with the script `versioned_bucket_move`.

**How it showed.** The move, which the manual offers as the cure, failed with the complaint that it should cure.

**Cause.** A move needs the archive open, and opening it refused such a bucket.

**Fix.** It is opened during a move all the same, since each receipt asks for itself. The move then waits at `clearing`
until the old versions are deleted or the old bucket is abandoned, which keeps the snapshots, and says so.

**Tests.** `test_a_bundle_is_moved_out_of_a_bucket_that_keeps_versions_which_is_then_listed`.

**Cost.** If the versions stay, the move takes a second command, and certificates list the old bucket.
