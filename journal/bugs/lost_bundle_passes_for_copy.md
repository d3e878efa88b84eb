# A take-over called the real bundle a copy

**Found by** a developer (a model), when other changes shifted the timing of `tests/simulation/bundle/test_replaced_clusters.py`.

**How it showed.** The old cluster could no longer write to its bundle. `efface restore --take-over` was refused, saying that
the bundle is a copy.

**Cause.** The leader wrote its pulse to both places at once, so the snapshots' place changed and the bundle did not. That is
how a restore knows a copy.

**Fix.** The pulse goes to the bundle first.

**Test.** `test_a_bundle_that_the_cluster_has_just_lost_does_not_pass_for_a_copy`.

**Cost.** A pulse takes as long as two writes.
