# A trusted folder that comes late is merged without its records of ranges that have moved

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_the_folders_that_are_ahead_give_their_records_of_a_range_that_has_moved` and `test_a_newer_folder_takes_no_record_of_a_range_that_has_moved`. The rest is as it was found.

**Found by** a tester (a model), with `02_late_backups_lose_moved_ranges.py`. It is a gap in [the hand-over](trusted_folders_before_a_spread.md).

**How it showed.** One of four nodes missed some writes, all folders were backed up, and the tenants spread. Two backups were
started with `--trust-disk`, and the two with those writes 45 s later. The writes in the moved range were gone, and the cluster was healthy.

**Cause.** The shard handed over what the lagging folder had, and logged that it was done. The late merge then dropped each record
of another shard's range.

**What was tried.** A shard handed over only once no holder was left to merge, and until then a late merge took those records too.
That cured the script, and was undone, since its tester (a model) found two new bugs in it:

- A folder that had survived, and was newer than the backups, was now merged before the hand-over. Its remote records replaced the
  moved records, whose only copies those were. That is a loss with all backups started at once.
- With `encrypt=false` an absent node is never revoked, so with two of three folders the tenant was never served.

A cure must keep a remote record from replacing a record that is yet to be handed over, and must not wait for absent nodes: each late
merge would open the hand-over again, which needs a new command in the log. No time was left to build and test that.

**The same loss without that attempt.** If a folder from after the spread is started with `--trust-disk` together with the backups, its remote records
also win. The tester's `01_newer_folder_drops_moved_records.py --together` lost about 20 of 96 records, and still fails.

**Meanwhile.** Start all backups at the same time, and no newer folder until the spread tenants are served.
