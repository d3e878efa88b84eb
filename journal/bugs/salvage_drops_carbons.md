# A salvage of the snapshots dropped the copies of writes

Found by a tester (a model), on seven real nodes.

**How it showed.** A place turned read-only, and `snapshot move --abandon` took the snapshots along. A later give-up lost 51 of the 52 writes since the snapshot, with no warning.

**Cause.** The copy has a new marker. A primary took any new marker for a first snapshot, dropped its carbons, and recorded that the new ones needed none.

**Fix.** The state lists the earlier markers whose carbons still count. Wherever carbons do begin anew, [the log learns their snapshot](../carbon-bases.md).

**Test.** `test_write_backups_stay_when_the_snapshots_are_taken_along_from_a_read_only_place`.

**Cost.** After a salvage, each primary writes its carbons once more.
