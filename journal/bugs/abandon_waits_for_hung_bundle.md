# Abandoning a bundle whose writes hung took three minutes

**Found by** a tester (a model), beside the script `mended_mount_stays_dead`.

**How it showed.** `snapshot move --bundle OTHER --abandon` took 170 s, in which no erasure was acknowledged.

**Cause.** The move tried to mark the old tail with no limit but the store's own.

**Fix.** It gives that five seconds, as it does every other call to a place that is being abandoned.

**Test.** `test_a_bundle_whose_writes_hang_is_abandoned_within_seconds`.

**Cost.** If a long log takes more than that to copy, the nodes write it to the new place instead.
