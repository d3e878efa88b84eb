# Writes that waited for the bundle stopped all others

**Found by** a tester (a model), with `hung_bundle_stops_all_writes`.

**How it showed.** While the bundle hung, four batches that added subjects made every other tenant's write to that shard
fail.

**Cause.** A call kept its place among the few that a primary lets in while it waited for the bundle, anew for each 64
records.

**Fix.** A call that has waited for the bundle, the log or another shard for 0.25 s gives its place back for good. Giving it
back at once would have let in every write that adds a subject, and taking it again would have let a crowd of them starve the
rest.

**Test.** `tests/simulation/availability/test_held_turns.py`.

**Cost.** When the bundle returns, all that waited go on at once, as far as the replicas keep up.
