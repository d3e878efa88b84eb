# An early copy of the bundle made every certificate list the snapshots as abandoned

Found by `efface chaos`, with `old_bundle` and `absent_bundle` at the time of a new cluster's first snapshot.

**How it showed.** `lost_nodes_are_abandoned` failed for every later certificate, though no place was lost.

**Cause.** The copy was from before the archive had left its marker. So no node found the archive, the snapshot failed, and with
none kept the archive counted as destroyed.

**Fix.** If the bundle's tail is this cluster's, the snapshots' place has the marker and no snapshot is kept, the marker is left
again. The files are then deleted and looked for, as after the last snapshot's deletion. While a snapshot is kept, erasures still
wait for the right bundle or the operator: a bundle with no head may be the right one, half copied back.

**Test.** `test_no_certificate_abandons_snapshots_that_are_in_reach`.
