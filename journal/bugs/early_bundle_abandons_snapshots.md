# An early copy of the bundle makes certificates list the snapshots as abandoned

Found by `efface chaos --fault old_bundle --fault absent_bundle --seed 904667307 --seconds 80`. The certificates are right.

**How it shows.** `lost_nodes_are_abandoned` fails if the bundle goes back to before the archive's marker while a new cluster takes
its first snapshot. No node finds the archive, the snapshot fails, and with none kept the archive counts as destroyed.

**Tried.** If the tail was the cluster's own and no snapshot was kept, the marker was left again, and the archive emptied and verified.

**Why it was taken back.** A tester (a model) showed with `early_bundle_certifies_keys_that_stay` that the bundle which had gone
could hold keys, and come back with them, with no certificate saying so. The cluster cannot tell that from a bundle that was
deleted, so `abandoned` is the true word.

**Fix.** The fault notes whether the bundle that it took away had the archive's marker and the copy had none. Only after that
may a certificate list the snapshots as `abandoned` (`snapshots_are_abandoned_though_the_old_bundle_has_them` in
`tests/chaos/test_checkers.py`).
