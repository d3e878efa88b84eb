# A cancelled `move --abandon` left no bundle to restore from

Found by a tester (a model), with the script `cancelled_abandon_breaks_restore`.

**How it showed.** The move was cancelled just after it had marked the old tail. The cluster was healthy, and a restore
refused both bundles from then on.

**Cause.** The mark, which cannot be taken back, was made in `copying`, which a cancel or any failure may end.

**Fix.** A move that abandons now has a `switching` stage, and touches the old places only there.
`AdvanceArchiveMove.switches` keeps old entries replaying as they did. The same request again joins the running move.

**Tests.** `test_a_move_that_abandons_cannot_be_cancelled_once_it_has_touched_the_old_bundle`.

**Cost.** One more log entry.
