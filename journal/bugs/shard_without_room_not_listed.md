# Health did not say that a shard took no writes

**Found by** a tester (a model). It had no script.

**How it showed.** On five nodes a replica's node was lost or full, and no other had room for the copy. The shard refused every write.
Health named the node and warned of `no_room`, which reads as if all still worked.

**Cause.** The problems listed absent replicas, and never compared the rest with the number of disks that a write needs. For a sick
node they named no shard at all.

**Fix.** A shard with fewer members up than a write needs has the problem `no writes` (`placement/plan.py`). The other causes of
refused writes had theirs: a disk in its reserve, full memory, a refill and a lost shard.

**Test.** `test_a_shard_that_takes_no_write_for_want_of_room_is_a_problem` in `tests/simulation/availability/test_full_disks.py`.

**Cost.** None. The cluster was already not healthy in these states.
