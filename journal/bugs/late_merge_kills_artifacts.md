# An artifact died of a source that a lagging replica was about to bring back

**Found by** a tester (a model), on real nodes, in 4 of 6 runs.

**How it showed.** One replica had missed a write, and a record was then damaged on both others. All three started together.
The record came back from the third, and an artifact that was made from it did not.

**Cause.** A new primary kills the artifacts whose sources it lacks, once the members are merged. The third had just joined,
and got the stub before its own copy was fetched.

**Fix.** That step waits for a holder that has joined and is owed a merge. My first test started the third one later, and
passed without a fix: one that is away gets no stub, and its living copy wins.

**Test.** `test_an_artifact_outlasts_the_loss_of_a_source_that_a_lagging_replica_brings_back`.

**Cost.** Writes to such a shard wait for that merge.
