# A recovery waited for ever for a mirror that had been emptied

Found by a tester (a model), with the scripts `recovery_counts_one_mirror_twice` and `recovery_needs_dropped_mirror`.

**How it showed.** The only mirror was emptied and joined again, and five of eleven voters were lost within a minute. No recovery began, though
both places answered. Nor did one after one of two mirrors had been dropped.

**Cause.** Until checkpoints settle a change, readers needed the old mark too, and without a control store nothing settles.

**Fix.** A recovery takes a place's new mark for its old one, since its log has all that came before the change. One of two mirrors is
[no longer dropped](../mirror-quorums.md). A restore still needs the word after an only mirror was emptied, since a deletion may have been only there, and now says so.

**Test.** `test_a_recovery_takes_a_mirror_that_was_emptied_and_has_just_joined_again`.

**Cost.** None.
