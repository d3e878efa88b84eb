# Folders from before the first snapshot have no share of the snapshots' key

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_folders_from_before_the_first_snapshot`. A key whose shares are lost is [now replaced](lost_snapshot_key.md). The rest is as it was found.

Found by a tester (a model), with the script `trust_disk_before_first_snapshot`. Open, but for its message.

**Trigger:** the folders are backed up before the first snapshot, which is due a minute after the founding, and are later started
with `--trust-disk`.

**How it shows.** No erasure completes. After `snapshot move --abandon` they do, and no snapshot can be taken any more.

**Cause.** The bundle's log has the key's dealing, and its shares were on the newer disks. Only `recovery.key` opens the snapshots now.
A new archive would use the same key, which only a restore replaces.

**Done.** The erasure said "their leader makes no progress". It now says that the key is lost, and names both ways out:
`test_an_erasure_says_that_the_snapshots_key_is_lost_and_completes_once_they_are_abandoned`.

**Not tried.** A new key for each archive. Clusters that have abandoned one go on with the first key, so the log would have to say
which is meant, in a new version.
