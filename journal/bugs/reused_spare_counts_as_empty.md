# A spare that had lost an earlier copy did not count for its later writes

**Found by** a tester (a model), in the simulation. It has no script.

**How it showed.** A shard lost both whole replicas. Its third and its spare had every write, and it was shown as lost.

**Cause.** The spare had once lost its folder, and the log still called it incomplete after that copy was released. When it later
reported its new copy whole, the report counted as a loss, and struck it from the sets of nodes that hold each write.

**Fix.** A release ends that doubt, since the files that it was about are verified gone (`cluster/control/state.py`).

**Test.** `test_a_spare_that_lost_an_earlier_copy_counts_for_the_writes_that_it_has_taken_since`. It needs held calls, so it is only simulated.

**Cost.** None. The rule begins with version 5, so earlier logs replay as before.
