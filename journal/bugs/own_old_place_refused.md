# A move back to the cluster's own old place was refused

Found by a tester (a model), with the script `own_old_place_refused`.

**How it showed.** The last snapshot was deleted, and the place was left. The move back said that it held another
cluster's backups.

**Cause.** A closed archive leaves its marker, and a move with no archive cleared nothing.

**Fix.** Such a move deletes the cluster's markers from the places that it leaves, except those of abandoned archives.

**Tests.** `test_the_snapshots_move_back_to_a_place_that_was_left_when_there_were_none`.

**Cost.** None.
