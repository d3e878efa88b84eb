# A restore missed erasures if the only mirror had gone back

Found by a model that read the limits, with no script.

**How it showed.** The bundle was away, and the only mirror took three erasures. It went back to an older copy, and the nodes were lost.
A restore asked for no word, and served all three people.

**Cause.** A mirror waived the note in the snapshots' place, even when it was the only place that had the entry.

**Fix.** Those entries go to the snapshots' place too, and a reply waits for two of the three places. A restore takes them from there.

**Left.** If two of the three are away, or slower than 0.5 s, one acknowledges alone, as one mirror is meant to. Deletions of records are
not noted, with or without a mirror.

**Test.** `test_a_restore_has_the_erasures_of_the_only_mirror_that_has_gone_back`, `test_a_restore_needs_the_word_if_the_notes_show_entries_that_no_place_has`.

**Cost.** See [the decision](../mirror-quorums.md).
