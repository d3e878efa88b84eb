# A restore took the half-cleared old place of a move

Found by a tester (a model), with `restore_takes_half_cleared_place`.

**How it showed.** The cluster was lost during `clearing`. A restore from the old place called the deleted files
damaged, and left tenants empty, though the new place was whole.

**Cause.** The marker and the heartbeat, which vouch for a place, were deleted last.

**Fix.** They are deleted first, so the restore is refused. The refusal names the place that the log has.

**Tests.** `tests/simulation/restores/test_restored_places.py`.

**Cost.** None.
