# A restore takes an older bundle for current if the snapshots' place was away

Found by a model that read the manual (N7), with no script. Fixed: the trial below [was kept after all](../bundle-lease.md).

**Trigger:** the snapshots' place goes away, an erasure is acknowledged, and the cluster is lost. The restore is then given a
copy of the bundle from before that erasure, and no newer than the place's last note.

**Cause:** the two places are then exactly what they would be had the cluster been lost before the erasure. So no change to
the restore can help. Any fix must withhold the acknowledgement.

**Tried:** while a snapshot is kept, an erasure's reply waits for the note, and gets 503 without it. That is 30 lines, and
the erasure of the test is then never acknowledged.

**Why it was not kept at first.** One ordinary fault, of the snapshots' mount, then fails every call to erase. The caller gets no id, so
it cannot read in `waiting_on` what is wrong. Three tests of the manual's word that erasures go on meanwhile failed, among them
`test_an_empty_mount_point_is_never_verified`. The bug needs that same fault, a lost cluster, and a copy that the manual says
not to keep. No such erasure is `complete`, and `--log` with any surviving node's folder brings it back.

**Test:** `test_no_erasure_is_acknowledged_that_an_old_bundle_and_the_snapshots_would_not_show`.
