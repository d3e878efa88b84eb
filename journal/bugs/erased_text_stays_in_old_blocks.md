# Erased text stayed in freed blocks and in swap

**Found by** a tester (a model), in the manual. It is B19. A reviewer (a model) [divided it into three parts](../limits.md).

## A failed append

**How it showed.** In the simulation, a write reached the disk and then failed for want of room. The file was cut back or deleted, so no later erasure could
reach those blocks.

**Fix.** `_take_back` overwrites what was written, syncs that, and only then frees it. Without the sync, the truncation would discard the zeros.

**Test.** `test_a_failed_append_leaves_no_erased_text_in_the_blocks_that_it_frees`, for an old file and a new one.

**Cost.** A failed append holds its store process for one sync.
