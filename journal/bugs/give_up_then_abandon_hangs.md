# A refill waited for a snapshot that had been abandoned

**Found by** a tester (a model), with `give_up_then_abandon_hangs`.

**How it showed.** After `give-up` and `snapshot move --abandon`, the shard took no write until another snapshot was begun.

**Cause.** Only the snapshots' leader ended a refill, and with no archive there is none.

**Fix.** The node that watches lost shards ends a refill whose snapshot is no longer ready. Ending it where the abandonment is
applied would be shorter, but an old log would then replay to another state than its checkpoints have.

**Test.** `test_a_shard_that_was_given_up_serves_once_the_snapshots_are_abandoned`.

**Cost.** None.
