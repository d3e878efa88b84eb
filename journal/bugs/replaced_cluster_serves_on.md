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

**What a tester (a model) then found.**

| Script | Cause | Fix |
| --- | --- | --- |
| `replaced_cluster_empties_successors_snapshots` | A claim only ended the lease. The old cluster could abandon its bundle, serve again, and empty its successor's snapshots | A claim stops the nodes, as one of the bundle does. No move and no new archive takes a claimed place |
| `failed_restore_leaves_claim` | The snapshots were claimed before the bundle | The bundle comes first, after a test write to the other place |
| `erase_command_hides_nobody_without_lease` | The command previews first | With `--yes --allow-unmatched` it sends the targets without one. The console still needs a preview |
| `slow_snapshots_place_gives_no_lease` | Three reads had to fit into 3 s | They have 5 s |

`/readyz` stays 200 while only the lease is lacking, or a balancer would also keep erasures and the operator away.

**Left at first.** A restore from a copy of the snapshots claims only the copy: claiming the originals too was
[tried and undone](restore_claims_originals.md). So it shuts out no cluster that sees them and not the bundle
(`test_a_cluster_that_is_replaced_from_a_copy_of_its_snapshots_serves_nobody_erased`). The second option
above closes that, and [has since replaced this fix](../bundle-lease.md). Nothing on a machine shows a pause in which all its clocks stood still.

**Tests.** `tests/simulation/bundle/test_replaced_clusters.py` and `tests/cluster/test_places_away.py`.

**Cost.** If both places are away, as they are when they share a mount that fails, searches, reads, writes and jobs get 503 after
ten seconds. A restore must be able to write to the snapshots' place.
