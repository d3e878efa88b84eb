# A sweep that met a late row reported a fault of the store

**Found by** the simulation's schedules.

**How it showed.** `Purger.run_once` raised `StoreError` with nothing wrong in the store.

**Cause.** An erased row had landed between the sweep's two reads. That only calls for another round.

**Fix.** It raises `Unavailable`, as it does for a void receipt. No receipt is given either way.

**Test.** `test_every_schedule_keeps_the_promises` met it in one schedule of 256.

**Cost.** None.
