# After a restore, a move back to an abandoned bundle was refused

**Found by** a tester (a model), with the script `plain_move_back_after_restore_refused`.

**How it showed.** The bundle left a place with `--abandon`, and the cluster was restored. A move back failed with "holds a
recovery bundle already".

**Cause.** The head there is from before the restore, so it does not open, and it passed for a successor's.

**Fix.** Such a head may be replaced if the tail beside it is of this cluster and no later, and the place was left: its tail is
marked as moved, or it has a marker that the cluster has abandoned.

**Not chosen.** Going by the tail alone. To a cluster that was restored from copies, the real bundle has such a tail too.

**Test.** `test_a_restored_cluster_moves_back_to_a_bundle_that_was_abandoned_before_the_restore`.

**Cost.** One more listing, only where a head does not open.

**Looked at again.** A model moved each place to a prefix after a restore, with and without `--abandon`, in the simulation. The prefix
is taken if it was left with no snapshots or with `--abandon`, or was the target of a move that was cancelled or cut off before its
copy was whole. It is refused, as another cluster's, if it has the lost cluster's marker: the original of a copy that was restored
from, or a whole target of the move that the loss cut off. That stays. The log does not keep that marker, and either place may be in
use by a cluster that runs on or by a second restore. Another prefix works.
