# One node's hung mount held up a move, and with it every erasure

**Found by** a tester (a model), with the script `hung_leader_holds_move_and_erasures`.

**How it showed.** The leader's writes to the old place hung as it cleared it. It kept the role, no erasure completed, and the
cluster said that it was healthy.

**Cause.** The leader's sign of progress is its pulse, which goes only to the places in force.

**Fix.** While a move works in another place, the leader writes the move's marker there again every five seconds. If that hangs,
the step fails as it would on an error, and the role passes on.

**Not chosen.** Sending the pulse there too. A target that hangs for every node would then have passed the role round for ever.

**Test.** `tests/simulation/snapshots/test_hung_moves.py`.

**Cost.** A move fails if a small write to its target takes over 20 s while the keys are being copied.
