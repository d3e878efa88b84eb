# A give-up of a move's target lost records of a sound shard

**Found by** a tester (a model), on real nodes, with `02_give_up_during_a_copy.py`.

**How it showed.** A tenant of 15,000 records was all in a snapshot. Its new shard was destroyed while a range was being copied there,
and was given up at once. The spread ended, and 1,024 records were gone for good.

**Cause.** The copy followed the target into its new term and went on with the next batch. The refill fetched nothing, since the range
had not changed its owner. The flip did not ask whether the target still had the earlier batches, and the source then let its records go.

**Fix.** A flip names the position at which its copy began, and does nothing if any loss has come since. The mover then copies the range
again. That also covers a target that is merged from old disks. Flips of earlier releases name no position, and replay as before.

**Test.** `test_a_range_is_copied_again_if_its_target_is_given_up_before_the_flip`

**Cost.** After a loss on any shard, each range that was being copied is copied once more.
