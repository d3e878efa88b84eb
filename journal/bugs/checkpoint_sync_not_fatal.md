# A failed sync in a background checkpoint was an ordinary error

**Found by** reading the code. No harm was shown on a cluster.

**How it showed.** With `fdatasync` failing, a checkpoint in a thread raised `OSError`.

**Cause.** That sync bypasses SQLite's own, to release the interpreter's lock. Duties treat a database's errors as fatal, but begin
again after an `OSError`, and a second sync may succeed though the kernel has dropped the pages.

**Fix.** It raises `apsw.IOError`, as SQLite's own sync does.

**Test.** `test_a_failed_sync_in_a_checkpoint_by_another_thread_is_a_failure_of_the_database`

**Cost.** None.
