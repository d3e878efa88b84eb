# The snapshots were purged for an erasure that the bundle lacked

**Found by** the simulation (seed 97), once its check of counts had a lower bound.

**How it showed.** During a take-over, the old cluster took an erasure after the bundle had been claimed, and zeroed its row
in a plain snapshot. The restored cluster had no tombstone, yet refused the record as erased. When the erasure was sent
again, it was certified as having found nothing.

**Cause.** The archive followed the nodes' receipts, and those do not wait for the bundle.

**Fix.** The archive waits until the bundle has the erasures before it purges them. None could complete before that anyway.

**Test.** `tests/simulation/snapshots/test_unbundled_purges.py`.

**Cost.** None measured: the bundle has an erasure before it is acknowledged.
