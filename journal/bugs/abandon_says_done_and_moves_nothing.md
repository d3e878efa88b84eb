# `move --abandon` said `done`, and moved nothing

Found by a tester (a model), with `abandon_says_done_and_moves_nothing`.

**How it showed.** A move had failed, and waited to clear its dead target. `--abandon` to two other places said `done`,
and the cluster stayed where it was.

**Cause.** A call that ended a clearing was recorded as a finished move, whatever places it gave.

**Fix.** If they are not the ones in force, it goes on as a plain move, since the archive is whole. Its state is that
move's.

**Tests.** `tests/simulation/snapshots/test_repeated_moves.py`.

**Cost.** `MoveArchive` has one more field, so that earlier logs replay as they ran.
