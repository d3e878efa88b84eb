# A restore during a move of the bundle forgot erasures

Found by a tester (a model), with the script `move_forgets_erasures`.

**How it showed.** All nodes were killed as the new `tail` appeared. A restore took the new bundle, and served people
who were blocked during the copy.

**Cause.** The move published a valid tail from an earlier read, then marked the old one, and left the gap to the nodes.

**Fix.** The copy is written as an incoming tail, which points back at the old place and which a restore refuses. The
old tail is marked, which ends all appends to it, and only then is the copy completed from it and allowed to count. Any
node or restore that comes by does that last step. See [the design](../succession.md).

**Tests.** `test_one_bundle_is_whole_at_every_instant_of_a_move_and_of_the_move_back`,
`test_the_nodes_finish_a_move_whose_leader_stops_just_after_the_mark`.

**Cost.** A new field in the tail. Erasures wait for a few more store calls at the switch. If the cluster is lost
between the mark and the last step, a restore needs both places.
