# A cancelled move leaves no bundle that a restore takes

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium. From then on no backup can be restored, while the cluster is healthy and new snapshots are
`ready`. The window is short: one read of the new place and one log entry.

**Promise:** P145 (before the switch, a failure or cancel changes nothing), P137 (`ready` means that a restore would
work).

**Trigger:** `snapshot move --abandon --bundle s3://...` (a request takes 0.25 s), cancelled just after the old tail was
marked, while the stage is still `copying`.

**How it showed:** the operation is `failed: cancelled`. A restore refuses the old bundle ("has moved") and the new one
("holds the keys of no snapshot").

**Likely cause:** `snapshots/moving.py` `_prepare` -> `_begin_tail` marks the old tail in the stage `copying`, which
`cancel_operation` and any ArchiveError may still end. The nodes follow the mark for the log, while the head stays in
the old place. `_make_restorable` does not look at `moved_to`. A failed read of the new place there should do the same
(not run).

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_a_move_that_abandons_the_bundle_and_is_cancelled_changes_nothing` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
