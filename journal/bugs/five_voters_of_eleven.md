# Five lost voters stop a large cluster until an operator comes

**Found by.** A tester (a model), in the manual. It is N46, and has no script.

**How it shows.** With five of nine voters lost, six of eleven nodes answer 503 until `efface cluster recover`.

**Cause.** Only the operator began [a recovery](../recovery.md). [A design in which all vote](../not-landed/relays.md) did not land.

**Tried, and undone.** A recovery is safe even if the voters are only cut off, so the nodes began it themselves, once a majority of all
nodes had been out of touch with the voters for 30 s. That worked on eleven real nodes, and in the simulation calls failed for 48 s.
A tester (a model) then broke it in three ways. None lost data.

| Script | What happened |
| --- | --- |
| `half_begun_recovery_strands_nodes` | One node restarted as the others seceded. The voters came back, and five nodes stayed out for good. |
| `founder_dies_and_nobody_recovers` | The founder died before the others had its log. Ten of eleven nodes were up, and none served or began again. |
| `five_voters_half_work` | Voters that came back on empty disks answered heartbeats, so nobody began. |

**Wrong guess.** That nodes which serve nothing have nothing to lose. A secession cannot be taken back, so in the first two cases a
partition that would have healed by itself became an outage that needed an operator.

**Fix.** The nodes begin by themselves again, with three changes (`cluster/recovery.py`). A voter counts only if its log process answers
with its data. A node that has seceded, or has entered an era and cannot start in it, counts as stuck, and begins a higher era after a
wait that doubles. Otherwise a majority must say that it is stuck, and no voter may be able to append. The steps of a recovery are
unchanged, so `models/restart.py` is too. That one always ends is not modelled, only tested for the three cases above.
With turns of 10 s, two nodes began at once, because a beginning itself takes longer. A turn is now 40 s.

**Tests.** `tests/simulation/control_log/test_unaided_recovery.py`, and on real nodes `test_six_of_eleven_nodes_go_on_without_five_voters`.

**Cost.** An outage of five voters that lasts over half a minute now ends in a recovery, though it might have healed. Every node then
restarts, and on several machines erasures hide at once but are acknowledged only after `bundle_lease_s`. From 11 nodes up, each node
calls each voter once more in five seconds, and that answer has two more fields.
