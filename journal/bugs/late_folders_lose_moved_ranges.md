# A trusted folder that came late was merged without its records of ranges that had moved

**Found by** a tester (a model), with `02_late_backups_lose_moved_ranges.py`. It is a gap in [the hand-over](trusted_folders_before_a_spread.md).

**How it showed.** One of four nodes missed some writes, all folders were backed up, and the tenants spread. Two backups were
started with `--trust-disk`, and the two with those writes 45 s later. The writes in the moved range were gone, and the cluster was healthy.

**Cause.** The shard handed over what the lagging folder had, and logged that it was done. The late merge then dropped each record
of another shard's range.

**Fix.** A shard hands over only once no holder is left to merge. Until then a late merge takes those records too.

**Test.** `tests/simulation/test_late_folders.py`

**Cost.** If a holder's folder does not come, the tenants that were ever spread over that shard wait until its node is revoked,
which takes `evict_after_s` if nobody removes it. To serve meanwhile and open the hand-over again for each late folder would need a new command in the log.
