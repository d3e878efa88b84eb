# A repeated event undid an expiry

**Found by** a tester (a model), with the script `duplicate_event_undoes_expiry`.

**How it showed.** The source sent a record's last event again, and the expired record was served.

**Cause.** The expiry borrowed the record's revision, and of equal revisions the last to arrive won.

**Fix.** An expiry has no revision, and comes after all that the record has had.

**Test.** `test_an_expiry_outlasts_a_repeat_but_not_the_next_event`.

**Cost.** None.
