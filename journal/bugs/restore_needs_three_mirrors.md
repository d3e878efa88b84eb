# No choice of mirrors restored a cluster that had just replaced one

Found by a tester (a model), with the script `restore_needs_three_mirrors`.

**How it showed.** One of two mirrors was replaced, and the nodes were lost within a minute. With any two, the restore asked for the third, and it refused three.

**Cause.** Readers needed every mirror during a change, and `--mirror` was parsed as the setting, which takes two.

**Fix.** A reader needs one mirror of each set of writers ([the decision](../mirror-quorums.md)). A restore takes any number, and of more than two keeps those that the setting last named.

**Test.** `test_a_restore_reads_a_former_mirror_too_and_keeps_the_two_of_the_setting`.

**Cost.** With more than two, the restore replays the log once more.
