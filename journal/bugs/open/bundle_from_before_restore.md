# A bundle from before a restore stops all erasures

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium-low. No erasure completes until an operator gives up every snapshot; `status` does name that cure.

**Promise:** P149 (a head that goes back is noticed, and a new snapshot is taken), P4.

**Trigger:** after a restore, the bundle is replaced by a copy from before the restore.

**How it showed:** the tail is brought up to date, but erasures stay `verifying`: "no control node finds the snapshots".
The snapshot stays `ready`. The old head, which has the keys of people erased since, stays in place.

**Likely cause:** a restore makes a new marker, which the copy lacks, so `election.py` `_look` takes it for an empty
mount point and `_open` never gets to `ArchiveOutdated`. Behind that, the old head opens under neither secret
(`Archive._read`).

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_erasures_complete_after_the_bundle_goes_back_to_before_a_restore` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
