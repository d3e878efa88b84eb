# `--abandon` onto a copy forgot the abandonment

Found by a tester (a model), with `abandon_to_a_copy_is_not_listed` and `abandoned_places_restore_after_move_to_copies`.

**How it showed.** After a move to a mirror, certificates listed nothing as `abandoned`, though the old place had the
text. The old places were never marked, so a restore from them served an erased person.

**Cause.** The abandoned marker in the places in force was taken for the abandoned storage being back. A copy has the
marker too.

**Fix.** The state keeps the places of each abandoned archive, through moves and restores. Only emptying those ends the
listing. A copy is emptied as before, and loses the marker.

**Tests.** `tests/simulation/snapshots/test_abandoned_places.py`.

**Cost.** One more field in a checkpoint. The same storage under a new path stays listed.

## A copy at the very path

Such a copy still passed for the original. A marker now holds a digest of what no copy keeps: the folder's inodes, and the times of
an object that is written once. An abandoned archive leaves the certificates only if both places still match their markers.

**Tests.** `test_a_copy_at_the_path_of_an_abandoned_place_does_not_pass_for_it`, and `tests/snapshots/test_copied_places.py` with `cp -a`.

**Cost and limit.** An archive whose marker is of 0.2.0 or earlier stays listed even if the original comes back. A clone of the volume
keeps all that a program can read, and passes, as it does [in a restore](../restore-on-trust.md).
