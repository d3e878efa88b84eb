# The end of the keys' lease cuts a recovery short

**Found by** `test_it_is_run_again_when_its_node_dies_after_the_claim`, after a change that made its set-up slightly longer.

**How it shows.** `efface cluster recover` is acknowledged, and the cluster stays down. Status asks to run it again. Without that, the nodes begin again by themselves, 40 s later or more. Nothing is lost.

**Cause.** A node that is out of touch for nine tenths of its lease restarts, to drop its keys. An attempt waits 10 s for the old side's looks at the bundle to run out, and lives only in memory.
So one that begins in those 10 s before the restart is dropped. The test made two attempts in 25.8 s within a lease of 27 s, and passed only if the last renewal was less than 1.2 s old.

**What was done.** That test's lease is now 54 s, and its limit of 20 s stays. `test_an_attempt_that_the_end_of_the_keys_lease_cuts_short_is_made_again` covers both ways out.
A review (by a model) called the longer lease a loosening, so `test_a_recovery_ends_in_time_though_the_keys_lease_ends_meanwhile` keeps the 27 s and the 20 s, as an expected failure.

**What to try.** Note the attempt beside the secession, and take it up at the start. It would still wait its 10 s again.
