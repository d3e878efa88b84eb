# `move --abandon` destroyed the snapshots of sound places

Found by a tester (a model), with `rerun_after_failed_sequel_destroys_snapshots`.

**How it showed.** The command ended a stuck clearing, and then failed since its new place was not usable. Run again, it
gave up every snapshot.

**Cause.** The second run found no move, and so abandoned the places in force. The leader looked at those only if they
were also the targets.

**Fix.** The leader always looks first (`snapshots/move/soundness.py`), and turns the move into a plain one if it can
take the snapshots along. Errors are retried for ten seconds, and before a place counts as empty the other control nodes
are asked. Remembering the failed call instead would not have covered a clearing that ends by itself just before the
command.

**Tests.** `tests/simulation/snapshots/test_repeated_moves.py`. Several older tests abandoned sound places to reach the code
behind. One now loses the places first, and the others skip the look with `unchecked_abandonment`.

**Cost.** Abandoning a place that fails or hangs takes up to about 25 s longer. `AdvanceArchiveMove` has one more field, and so has
`SeesArchive`.

## Places that can only be read

A plain move must write to the place that it leaves, and needs a tail that is not marked as moved. So readable snapshots were
still given up if that place took no writes, or if the new bundle died in the middle of the switch. A repeat of the command
also gave them up if the new place was briefly unmounted. Developers (models) found all three while fixing the above.

**Fix.** The move [copies what can be read](../salvage.md), and a repeat gives up nothing.

**Tests.** `tests/simulation/snapshots/test_salvaged_snapshots.py`, and the last two in `tests/simulation/snapshots/test_repeated_moves.py`.

**Cost.** Erasures wait while the snapshots are copied. If a place is destroyed a second time and replaced at the same path,
the operator must first delete the snapshots.
