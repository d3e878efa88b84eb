# A shard that is lost with the voters waits for an operator

**Found by** a tester (a model), with the script of this name.

**How it shows.** Eleven nodes lose five voters, among them a shard's three replicas. The rest recover the control store, but never give that shard up, though the bundle has every write.

**Cause.** A write witness keeps its count in memory, and a recovery restarts every node.

**To try.** Keep the count on disk, or hand it over before that restart.

**Test.** `test_a_shard_that_is_lost_with_the_voters_serves_again_with_no_operator`, which is expected to fail.
