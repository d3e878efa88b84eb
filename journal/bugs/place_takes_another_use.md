# Snapshots moved into a mirror, and wiped it

Found by a tester (a model), with the script `snapshots_move_into_mirror`.

**How it showed.** `snapshot move --snapshots` took a mirror's folder. The snapshots' gate replaced the mirror's, and its segments were
deleted. After an outage of the bundle, no restore was possible.

**Cause.** A move, a drill, a first snapshot, a new bundle and a joining mirror each looked for different files to tell that a place
was taken, and only the bundle's move looked for a mirror.

**Fix.** `bundle/uses.py` says what a place holds, under any name and of any cluster, and all five ask it. A gate with the mark of a mirror that counts
is never replaced for another use.

**Test.** `tests/simulation/bundle/test_uses_of_places.py`.

**Cost.** A former mirror that was away when it was taken out must be emptied by hand before the bundle or the snapshots move there.

**A regression of this fix,** found by a tester (a model) with `former_snapshot_folder_as_mirror`. A move of the snapshots leaves `bundle-position`
behind, and 0.4.0 could take that folder as a mirror. It then passed for snapshots, and was refused when it had to join again. Where there is no marker,
a readable gate of a mirror now decides. The test is `test_a_mirror_in_a_former_folder_of_the_snapshots_is_a_mirror`.
