# A preview found nothing of a deleted person whom a snapshot still named

**Found by** a tester (a model), with the script `preview_misses_row_in_snapshot`.

**How it showed.** Her record was deleted, the snapshot that held it went, and her marker was forgotten. `efface erase`
then skipped her, though a forced erasure took one row from the snapshots.

**Cause.** The report blamed the record's row in a reused file, but thinning takes that. The row was the marker's own,
with her id, in a snapshot that was taken while the marker lasted. To keep a marker while a file holds it would keep it
for ever, since each snapshot saves it again.

**Fix.** A marker is stamped only once it is old, and a snapshot saves a stamped marker blank. As before, it is
forgotten once the snapshots from before its stamp have gone.

**Test.** `test_a_preview_finds_a_deleted_person_for_as_long_as_a_snapshot_names_her`.

**Cost.** With the defaults, a marker lasts about 14 days instead of 7.
