# Whole replicas were called lost after a plain kill

**Found by** a tester (a model), on real nodes. It came with [this fix](emptied_shard_is_healthy.md).

**How it showed.** A give-up or a repair had made a shard whole. All nodes were killed within a minute, and the shard was
lost again.

**Cause.** The manifest listed the missing segment until the next sweep.

**Fix.** It is struck out as soon as the replica is trusted again. A kill within those 0.2 s still costs a second `give-up`,
which loses nothing.

**Test.** `test_a_shard_that_is_whole_again_is_not_lost_at_the_next_start`.

**Cost.** None.
