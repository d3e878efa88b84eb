# `--abandon` onto a copy forgot the abandonment

Found by a tester (a model), with `abandon_to_a_copy_is_not_listed` and `abandoned_places_restore_after_move_to_copies`.

**How it showed.** After a move to a mirror, certificates listed nothing as `abandoned`, though the old place had the
text. The old places were never marked, so a restore from them served an erased person.

**Cause.** The abandoned marker in the places in force was taken for the abandoned storage being back. A copy has the
marker too.

**Fix.** The state keeps the places of each abandoned archive, through moves and restores. Only emptying those ends the
listing. A copy is emptied as before, and loses the marker.

**Tests.** `tests/simulation/test_abandoned_places.py`.

**Cost.** One more field in a checkpoint. The same storage under a new path stays listed. A copy that is mounted at the
very path of the original cannot be told from it.
