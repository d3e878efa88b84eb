# A half-copied tail hid the log of an earlier release

Found by a tester (a model), with the script `upgrade_hides_old_log`.

**How it showed.** A cluster of e2178d0 was upgraded, and lost after the first 1,000 entries had been copied to the
tail. The restore had only those, and forgot erasures.

**Cause.** Once any tail existed, the restore ignored the log that the earlier release had kept under the head.

**Fix.** While the head lists a log, the restore unites it with the tail as it does a surviving node's. That also covers
an old cluster that ran on after a claim. The head drops it only once the tail has it.

**Tests.** `test_the_whole_log_is_restored_however_much_of_it_an_upgrade_has_copied_to_the_tail`.

**Cost.** A temporary copy of that log during such a restore.
