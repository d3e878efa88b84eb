# A leader that was paused in its clearing emptied the place that a later move went back to

**Found by** a tester (a model), with the script `paused_clearing_empties_place_in_force`. [An earlier
fix](paused_leader_deletes_moved_keys.md) had left it.

**How it showed.** 119 of 120 tenants were lost from the only snapshot.

**Cause.** A move back brings the files under the same names, and no store can fence a deletion. We had taken the window for
an instant, but one deletion of many files is long.

**Fix.** A move to a place that an earlier one has cleared first has every node that is not revoked confirm that it is
clearing nothing. A node that stays paused until it is revoked is not waited for, and [a folder shuts it out](revoked_mover_deletes.md).

The first form knew such a place by its name, and the next tester came back through a link (`paused_clearing_other_name`). It is
now known by the marker that every move leaves.

**Test.** `test_no_move_goes_back_to_a_place_that_a_paused_leader_is_still_clearing`.

**Cost.** Such a move is refused while a node is away.
