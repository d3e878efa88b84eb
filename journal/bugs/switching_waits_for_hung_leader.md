# A leader whose mount of the old bundle hung held a move at its switch

**Found by** a tester (a model), with the script `switching_waits_for_hung_leader`.

**How it showed.** The move stayed at `switching`, no erasure completed, and the cluster said that it was healthy.

**Cause.** [An earlier fix](hung_leader_holds_move.md) watched only the new places, and left those in force to the pulse. In
`switching` no pulse is written.

**Fix.** The switch also watches the old bundle, and with `--abandon` both places that will be in force. The move's marker is now
left in the old bundle even with no snapshots, so that there is something to write again.

A move with `--abandon` had the same gap while it tried the new places. [Each step of that](abandon_fails_on_slow_bucket.md) now fails
after 25 s, and the role passes on.

**Tests.** `tests/simulation/snapshots/test_hung_moves.py`.

**Cost.** Erasures wait about 30 s for the role to pass on. An `--abandon` that fails so must be repeated.
