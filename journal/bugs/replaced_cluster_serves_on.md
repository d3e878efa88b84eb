# A replaced cluster that could not see the bundle served on

Found by a model that read the manual (N1, N6, D3), with no script.

**How it showed.** In the simulation: the old nodes lose the bundle, a restore takes it, and the new cluster erases a person.
The old nodes still return her record. A machine that resumed from suspension did so for two seconds.

**Cause.** With the bundle away, a majority that had stayed up vouched for itself without end. And looks were timed by a clock
that stands still during a suspension.

**Options.** To a cluster that is cut off, a restore looks like an outage, and to the restore that cluster looks dead. So no
rule keeps both promises whatever is away.

| Option | Why not |
| --- | --- |
| Serve only for ten seconds after a look at the bundle | Every outage of the bundle stops all searches, and the commands that would mend it |
| A lease of minutes, which the first erasure after a restore outwaits | The same after those minutes, and each restore pays them |
| The restore calls the old nodes | It does, and cannot tell a dead node from a firewall |
| A lease from either place, and only while there are snapshots | Chosen |

**Fix.** With no snapshots there can be no restore. With some, a restore needs both places, so it now claims both before it
waits. A node serves tenants for ten seconds after a control node has found either unclaimed. The majority's word still serves
erasures and the operator, who can abandon both places. All these times go by `CLOCK_BOOTTIME`.

**Left.** A restore from a copy of the snapshots claims the copy, as one from a copy of the bundle always did. It shuts out no
cluster that sees the originals and not the bundle
(`test_a_cluster_that_is_replaced_from_a_copy_of_its_snapshots_serves_nobody_erased` in `tests/known_bugs`). Only the first option
above closes that. Nothing on a machine shows a pause in which all its clocks stood still.

**Tests.** `tests/simulation/test_replaced_clusters.py`.

**Cost.** If both places are away, as they are when they share a mount that fails, searches, reads, writes and jobs get 503 after
ten seconds. A restore must be able to write to the snapshots' place.
