# One trusted node and two with a stray entry wait for each other

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_a_restore_from_folders_with_a_stray_entry_goes_on_from_the_bundles_log`. The rest is as it was found.

Open. It is what [the fix for stray entries](trust_disk_forks_log.md) left. Only the simulation has shown it.

**How it shows.** Of three old folders, one is started with `--trust-disk`, and takes the bundle's log. Etcd then commits an entry that the
cluster had dropped, and the other two start without the option. No write is taken in five minutes. With no stray entry they all start.

**Way out.** Start the other two with `--trust-disk` as well. In the simulation the cluster then takes writes.

**Tried.** No fix.
