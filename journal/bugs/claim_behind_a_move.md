# A thawed machine read a claim, and went on serving since the bundle had moved

**Found by** a tester (a model), by reading and then in the simulation.

**How it showed.** A machine stood still through a restore and an erasure. The new cluster then moved the bundle to a place that the old machine
could not read, as after a change of credentials. Once thawed, that machine served the erased record, and would have for the rest of its lease.

**Cause.** The note in the old place has the new cluster's generation. But a look went by the tail at the end of the moves alone, and
took the failure to get there for an outage.

**Fix.** A look stops at the first tail of a later generation.

**Test.** `test_a_claim_counts_though_the_bundle_has_since_moved_out_of_the_old_machines_reach` in `tests/simulation/bundle/test_claim_checks.py`.

**Cost.** None.
