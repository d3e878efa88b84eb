# Places that lost their snapshots before they were abandoned were never told

**Found by** a tester (a model), with the script `deleted_then_abandoned_places_restore`.

**How it showed.** Both places were away. The operator deleted every snapshot, and then moved with `--abandon`. The places
came back, and a restore from them served an erased person.

**Cause.** The leader looked only for the marker that the move itself had given up, and here an earlier command had.

**Fix.** It looks for every marker that was given up. In a place that is in force again, only for those from before the move.

**Test.** `test_they_restore_nothing_if_their_snapshots_were_deleted_before_they_were_abandoned`.

**Cost.** One read every ten seconds for each such marker and place.
