# `recover` left cut-off voters serving, and could forget what they had acknowledged

Documented limits (N2, N8), with no script. [recover_loses_erasure](recover_loses_erasure.md) fixed the first half.

**How it showed,** in the simulation.

1. With no bundle, voters that were cut off served a person whom the recovered cluster had erased.
2. Cut-off voters that could not reach the bundle acknowledged a new member, which the recovery forgot.
3. With no bundle and up to ten nodes, an erasure was acknowledged while only one node's log had it.

**Causes.** Only the bundle told the old side to stop. An operator's command swallowed the failure of its wait for the bundle.
And witnesses keep a position, not the entry, while a recovery reads only logs.

**Fix.** Where a majority of all nodes could go on without the voters and there is no bundle, a node serves for ten seconds on the
word of such a majority, as it does when the bundle is away. A node that has seceded gives none, and a recovery waits those ten
seconds. In such a large cluster an operator's command needs the bundle or that majority. In a smaller one with no bundle, a
reply waits until a majority of the voters has the entry.

**Tests.** In `tests/simulation/control_log/test_recovery.py`:
`test_with_no_bundle_cut_off_voters_serve_nobody_whom_the_recovered_cluster_has_erased`,
`test_cut_off_voters_acknowledge_no_new_member_that_a_recovery_would_forget`,
`test_with_no_bundle_an_erasure_is_acknowledged_only_once_most_voters_have_it`.

**Cost,** with no bundle. A recovery takes ten seconds more, and an erasure one more round trip. From 11 nodes up, reads need a
majority of all nodes, and each node asks every other one every five seconds. None was measured.
