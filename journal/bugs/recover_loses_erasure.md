# With no shared bundle, `recover` lost acknowledged erasures

It was a documented limit, with no script.

**How it showed.** In the simulation, cut-off voters acknowledged an erasure, or showed a later status, and the other nodes
then made a new control store without those entries.

**Cause.** With no bundle, a reply waited only for a majority of the voters. From 11 nodes up, a majority of all nodes
can leave all of those out.

**Fix.** In such a cluster, whatever would wait for the bundle waits until a majority of all nodes has synced the entry.
A status waits for the whole log that it was read from, so `complete` does not revert.

**Tests.** `test_with_no_bundle_cut_off_voters_show_no_status_that_a_recovery_would_take_back`, and
`test_with_no_bundle_the_longest_log_goes_on_and_a_voter_that_returns_brings_its_tombstones`, which now expects a 503.

**Cost.** From 11 nodes up with no bundle, an erasure or a status makes every node save a checkpoint, and fails without a
majority of all nodes. It was not measured. Their reads are the subject of [another entry](recover_leaves_old_side_serving.md).
