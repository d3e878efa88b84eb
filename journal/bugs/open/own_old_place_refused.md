# A cluster's own old place is refused

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** low. A false refusal; deleting the old `markers/` by hand should get round it.

**Promise:** P145 (a move refuses only an unshared place, another cluster's, or another name for an old one; it empties
the old place).

**Trigger:** delete the last snapshot, move the snapshots elsewhere, and move them back.

**Likely cause:** a closed archive leaves its marker, and `moving.py` `_clear` clears nothing when there is no archive.
`_require_unused` knows only the present and the abandoned markers.

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_the_snapshots_can_be_moved_back_to_a_place_that_was_emptied` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
