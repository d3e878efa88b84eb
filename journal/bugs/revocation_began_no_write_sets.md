# A shard was called lost after a revocation, though a learner and a spare had every write

**Found by** a developer (a model), with a seeded schedule of the simulation.

**How it showed.** A replica was revoked after its disk was swapped. Before three were trusted again, a slow one became
a learner, and the two trusted ones lost their disks. The shard stayed lost, and its erasures waited.

**Cause.** The sets of nodes that writes have gone to began only when a change of members dropped one of three trusted
replicas. A revocation began none, and nor did the drop of a suspect. With no sets, nothing showed that the others had
every write.

**Fix.** From version 5 they begin in those cases too.

**Test.** `test_a_learner_and_a_spare_make_a_shard_whole_that_has_been_short_since_a_revocation`.

**Cost.** None.
