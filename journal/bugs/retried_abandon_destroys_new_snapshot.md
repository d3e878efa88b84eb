# The client's retry of `move --abandon` abandoned the new place

Found by a tester (a model), with `retried_abandon_destroys_new_snapshot`.

**How it showed.** The reply was lost, the move ended, and a snapshot was taken. The retry came 15 s later, and gave
that snapshot up.

**Cause.** Each try got a new id, and only a move that still ran counted as a repeat.

**Fix.** The client sends a `request_id`, from which the operation's id follows. A command that is run again has a new
one, and [finds the places sound](retried_abandon_destroys_snapshots.md).

**Tests.** `tests/simulation/snapshots/test_repeated_moves.py`.

**Cost.** One optional field in the request.
