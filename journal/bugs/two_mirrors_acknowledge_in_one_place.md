# With two mirrors, one place acknowledged an erasure

Found by a tester (a model), with the script `two_mirrors_acknowledge_in_one_place`.

**How it showed.** One mirror was away for 50 s, and then the bundle too. The other mirror alone acknowledged an erasure, and
went back to an older copy. A restore asked for no word, and served the erased person.

**Cause.** The absent mirror was dropped, which lowered the quorum from two to one. A second mirror that had never joined had the
same effect. With both mirrors away, the tail alone acknowledged an erasure.

**Fix.** While the setting names two mirrors, both count. If neither takes an erasure, it waits for the snapshots' place too.

**Test.** `test_one_of_two_mirrors_acknowledges_nothing_alone_however_long_the_other_is_away`,
`test_a_second_mirror_that_has_never_worked_counts_as_away`, `test_an_erasure_that_neither_mirror_has_taken_shows_an_old_copy_of_the_bundle`,
and a check in the random schedules.

**Cost.** See [the decision](../mirror-quorums.md).
