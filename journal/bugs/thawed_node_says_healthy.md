# A replaced node that had just thawed called its cluster healthy

**Found by** the full test run, in `test_a_restore_takes_nothing_back_and_shuts_the_thawed_cluster_out`.

**How it showed.** One call for the cluster's status, in 10,500 calls to closed nodes, got `healthy`. No data was served.

**Cause.** Health is counted in the steward's own beats, so just after a pause it is what it was before.

**Fix.** A node whose look at the bundle has run out, and which so serves nothing, says that.

**Test.** `test_a_node_that_has_just_thawed_does_not_call_its_cluster_healthy`.

**Cost.** Nothing.
