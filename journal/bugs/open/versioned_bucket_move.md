# The bundle cannot leave a bucket that keeps versions

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium-low. The documented cure does not work, and no erasure completes meanwhile. It matters where
versioning cannot be suspended (object lock, replication, policy).

**Promise:** P145, P4; docs/snapshots.md, Erasures: "Suspend its versioning and delete them, **or move to another
bucket**."

**Trigger:** MinIO; versioning is turned on for the bundle's bucket; `efface snapshot move --bundle s3://second/bundle`.

**How it showed:** the move fails with the very complaint that it is meant to cure. Only `--abandon`, which gives up
every snapshot, is left (not run).

**Likely cause:** a move needs the old archive open, and `snapshots/archive.py` `Archive.claim` calls
`require_no_history` on it. `moving.py` `_clear_bundle` would hold it in `clearing` for the same reason. The old place
should be listed as `abandoned`, or the document should not offer this.

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_a_bundle_can_be_moved_out_of_a_bucket_that_keeps_versions` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
