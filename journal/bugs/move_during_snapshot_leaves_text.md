# A move left a snapshot's plain files in the old bucket

**Found by** a tester (a model), with the script `move_during_snapshot_leaves_text`.

**How it showed.** With `encrypt=false` and a bucket, `snapshot move` ran while a large slice was being saved. The move was
`done`, and the worker then put its files into the cleared bucket. Later erasures said `snapshots: verified`.

**Cause.** Clearing shut earlier writers out by claiming their drafts, which does nothing in a bucket. A purge knew that and
waited for them. A move did not.

**Fix.** A move waits for the writers, with the purge's function, before it lists the old place.

**Test.** `test_a_file_that_is_on_its_way_during_a_move_does_not_stay_in_the_old_place`.

**Cost.** Such a move ends only once every holder of a shard has answered, as a plain cluster's erasures do.
