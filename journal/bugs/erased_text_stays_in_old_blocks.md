# Erased text stayed in freed blocks and in swap

**Found by** a tester (a model), in the manual. It is B19. A reviewer (a model) [divided it into three parts](../limits.md).

## A failed append

**How it showed.** In the simulation, a write reached the disk and then failed for want of room. The file was cut back or deleted, so no later erasure could
reach those blocks.

**Fix.** `_take_back` overwrites what was written, syncs that, and only then frees it. Without the sync, the truncation would discard the zeros.

**Test.** `test_a_failed_append_leaves_no_erased_text_in_the_blocks_that_it_frees`, for an old file and a new one.

**Cost.** A failed append holds its store process for one sync.

## Swap

**Cause.** A node that had swap and could not lock its memory only warned.

**Fix.** It now refuses to start, unless its address is on loopback, so that the demo runs on any laptop. A node that gains swap while it runs still only warns, since
one change to all machines would otherwise stop the cluster.

**Test.** `test_only_a_node_on_loopback_starts_where_its_memory_could_be_swapped`. No machine with real swap was tried.

**Cost.** A node that is not run by the supplied systemd unit may need `ulimit -l unlimited` before its upgrade.

## Old blocks under a key that never rotates

This part is open, and the attempt is unfinished. In [a patch](../../experiments/scheduled_rotation.patch), each node asks for its own rotation once its key is old and every
shard is whole. We guessed that three nodes would then refuse writes if another failed during a rotation, but the simulation took them. With keys that last 20 s, a run of 16
schedules had not ended after four minutes on a busy machine, so nothing shows that it is safe under faults. The patch also lacks an age that outlasts a restart, and a way
to call a rotation off if the other disks have no room.
