# A shard waits for a member whose key is gone

**Ended:** `--trust-disk` is gone, and [a restore reads the folders](../folder-restore.md). Test: `test_a_shard_with_no_whole_copy_is_refused_until_it_is_given_up` and `test_a_shard_that_was_empty_at_the_backup_waits_for_no_node_that_was_added_since`. The rest is as it was found.

Open. It is what [the fix for a second trusted start](second_trusted_start_deadlocks.md) left. Found by reading, and shown in the simulation.

**How it shows.** Three nodes are backed up, and n3 rotates its data key. The backups of n1 and n2 are damaged, and are started with `--trust-disk`.
n3 starts without it. It counts as the whole replica and stays `loading`, nothing is served, and a `give-up` is refused.
It is the same with no damage, if only n3 is trusted and the others leave a stray entry.

The reading was of a merge that waits for such a member. In both set-ups it is the primary instead, and no merge begins.

**Cause.** A node whose key is beyond recall revokes itself only once others are whole, and it counts as up meanwhile.

**Way out.** Stop that node. In the first set-up the shard then counts as lost, and is served after a `give-up`.

**Tried.** No fix.
