# A node that had lost the end of its log missed a revocation

Found by a simulated test, when another change moved its timings.

**How it showed.** A power cut in a cluster's first seconds took a node's log back to before the bundle was shared. With no majority, it
then said that a revoked token was not revoked.

**Cause.** A log with no shared bundle meant that there was none to look at.

**Fix.** A node with any log reads the bundle that it finds, and its mirrors, and otherwise says that it cannot tell.

**Test.** `test_a_node_that_has_missed_a_change_of_mirrors_finds_a_revocation_that_only_the_new_one_has`.

**Cost.** None.
