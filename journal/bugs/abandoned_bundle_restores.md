# A restore took a bundle that had been abandoned

Found by a tester (a model), with the script `abandoned_bundle_restores`.

**How it showed.** The bundle was away, `move --abandon --bundle` made another, and an erasure completed. After a loss
the old bundle was back, a restore took it, and the person was served.

**Cause.** Only the old tail was to be marked, which cannot be done while it is away. The note of the log's position
among the snapshots stopped with the archive's marker.

**Fix.** Before the new bundle is begun, the move writes `abandoned/MARKER` in each old place that has the marker, and a
restore whose log has that marker is refused. The note also goes on after an abandonment, for a place that comes back
later. A restore now refuses a note with a later position whatever its generation: a restore with `--log` that had
claimed an old bundle let the next one through without it.

**Tests.** `test_a_bundle_that_is_abandoned_while_it_is_away_is_refused_once_it_lacks_anything`,
`test_an_old_bundle_stays_refused_after_a_restore_with_a_surviving_log_has_claimed_it`.

**Cost.** One small object. If both places are away, they are [told once they are back](abandoned_places_come_back.md).
