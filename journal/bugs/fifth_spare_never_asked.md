# Only four spares of a zone were ever asked

**Found by** a tester (a model), with the script `fifth_spare_never_asked`.

**How it showed.** Of eight nodes, one was empty and most were tight. A holder died, and its shard refused writes until the eviction.
No node had the warning `no_room`.

**Cause.** A primary cut the spares to the best four of each zone before it asked any, in an order that never changed. Since
[a node may refuse a copy](copies_fill_disks.md), all four could refuse for good. And only a node that was wanted gave the warning.

**Fix.** If too few of those agree, it asks the rest. To ask all at once would set room aside on every node. A spare that refuses
a shard with too few members warns too.

**Tests.** In `tests/simulation/availability/test_full_disks.py`: `test_the_last_of_many_spares_takes_the_replica_if_it_alone_has_room` and
`test_spares_that_lack_room_for_a_shard_which_needs_one_say_so`. The first passed without the fix on eight nodes, because the simulation has three zones.

**Cost.** A shard that finds no spare probes every node at each tick. A spare may warn for 3 s though another takes the copy.
