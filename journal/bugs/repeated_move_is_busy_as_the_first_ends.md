# A repeated move was refused as busy just as the first ended

**Found by** the simulation, after other changes had shifted its timing.

**How it showed.** A repeat of `snapshot move --abandon` got 409, though no other move was running.

**Cause.** The log ignored the repeat for the sake of the like move that was running. That one ended with the next entry, before the server looked for it.

**Fix.** The server also remembers the move that was running when the call came.

**Test.** `test_a_clearing_is_abandoned_again_and_again_and_the_snapshots_reach_the_place_given`.

**Cost.** None.
