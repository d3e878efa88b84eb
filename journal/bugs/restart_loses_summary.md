# A roll-up never came back after a restart

**Found by** a tester (a model), with `restart_loses_summary`.

**How it showed.** A summary's id was used again after an erasure had removed it. While one node was stopped, it and a
roll-up over it were posted and reached by a second erasure. Where that node then led, no job for the roll-up waited.

**Cause.** The node got both in one batch, and its door judged the roll-up by the old stub of its parent: nothing to
rebuild from, so the recipe was dropped. The states did differ after that, but the comparison had ended.

**Fix.** The primary sends artifacts after their parents, whatever their seqnos and parts. `Slice.admit` enters an
artifact whose id is in use again before it judges the rest. And a comparison that has met such an id is made again,
since a child may have been streamed meanwhile.

**Test.** `test_a_replica_that_returns_keeps_the_recipes_above_an_id_that_is_in_use_again`, in `tests/simulation/replication/test_half_copies.py`.

**Cost.** One more comparison of such a tenant.
