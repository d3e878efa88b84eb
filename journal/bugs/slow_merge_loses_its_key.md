# A late backup loses its writes if its merge takes longer than `evict_after_s`

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_the_folders_that_are_ahead_give_their_records_of_a_range_that_has_moved`. The rest is as it was found.

Open. It is what [the fix for late backups](late_backup_wipes_itself.md) left. Only the simulation has shown it.

**How it shows.** Two backups with writes that the trusted ones lack start 30 s late, and each fetch of their merge takes 8 s.
With `evict_after_s=40`, some of those writes are gone. With prompt fetches none is.

**Cause.** The node keeps its key for `evict_after_s` from its start, however the merge is going. Erasures wait for that key.

**Meanwhile.** Start all backups at the same time.

**Tried.** No fix.
