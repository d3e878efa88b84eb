# A shard was called lost though a former replica had every write

**Found by** the simulation (seed 1986).

**How it showed.** A replica was away for so long that another node was wanted in its place. The other two lost their disks,
and it came back. The shard waited for an operator.

**Cause.** To keep a mere spare from passing for a replica, only nodes that are in sync or wanted were looked at.

**Fix.** A shard is not emptied while the holders that have lost nothing have every write, by the sets that regrouping keeps.

**Test.** `test_a_replica_that_is_no_longer_wanted_makes_the_shard_whole_if_it_has_every_write`.

**Cost.** None.
