# `--log` could not bring a copy from before a restore up to date

A tester (a model) gave it as a lead. It has no script.

**How it showed.** It was refused as an old copy, although the surviving log had everything. By reading, with an old
copy of the snapshots too it was taken, and claimed the generation that the last cluster already had.

**Cause.** The restore went by the generation of the bundle's tail alone.

**Fix.** It goes by the higher of the tail's and the log's, and claims the next.

**Tests.** `test_a_surviving_log_takes_a_copy_from_before_a_restore_past_that_restore_s_generation`.

**Cost.** None.
