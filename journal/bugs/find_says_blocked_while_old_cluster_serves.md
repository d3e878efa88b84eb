# Find showed an erasure as blocked while the old cluster served the person

**Found by** a tester (a model), with `find_says_blocked_while_old_cluster_serves.py`.

**How it showed.** After a restore that took over from a cut-off cluster, an erasure rightly got 503. But Find and a preview showed it as blocked.

**Cause.** Those two calls did not wait for the old cluster's lease, as the others that show a state do.

**Fix.** They wait too.

**Test.** `test_a_cluster_that_is_restored_on_several_machines_does_all_but_acknowledge_erasures_at_once`

**Cost.** They get 503 during that wait.
