# A clock that leapt ahead forgot fresh deletions

**Found by** a tester (a model), with the script `wrong_clock_forgets_deletions`.

**How it showed.** One node's time of day was eight days ahead for ten seconds. Its shards forgot markers that were
seconds old, and a late event brought the deleted records back. A clock that was behind at the deletion did the same.

**Cause.** A marker's age was the difference of two times of day, perhaps of two machines.

**Fix.** Markers age by a clock in the control log. A primary that has seen one reading for a whole period of its own
monotonic time moves it on by that period, so it never runs fast however many do that. A clock for each slice was
considered first, but markers move between slices, in spreads and in restores from folders.

**Test.** `test_a_clock_that_leaps_lets_no_late_event_undo_a_deletion`.

**Cost.** While markers wait, the log gets an entry every ten minutes, or a few if primaries coincide. Time in which the
cluster is stopped does not count. The markers of earlier releases begin their seven days again at the upgrade.
