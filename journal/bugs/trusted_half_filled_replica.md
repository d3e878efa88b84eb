# A trusted folder that was copied while its replica was being filled passes for whole

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_a_folder_that_was_copied_while_its_replica_was_filled_does_not_pass_for_whole`. The rest is as it was found.

Open. It is what [the fix for empty replicas](trusted_empty_replica.md) left. Found by reading, and shown in the simulation.

**How it shows.** Six nodes are backed up just as a replica is being copied to one of them. That folder is started with `--trust-disk`,
and the shard's two other members are not. A get then says 404 for records from before the backup. With a backup from after the copy it does not.

**Cause.** The bundle's log has the replica in sync, and a trusted node doubts only a shard of which it has no folder at all.

**Tried.** No fix. The test ends before the other members start, so it does not show whether they mend the shard.
