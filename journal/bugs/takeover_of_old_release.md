# `--take-over` did not shut out a cluster of an earlier release

Found by a tester (a model), with the script `takeover_of_old_release`.

**How it showed.** The restore succeeded beside a living cluster of e2178d0, which went on serving and acknowledging
erasures.

**Cause.** That release reads no tail, so the claim meant nothing to it.

**Fix.** While the bundle has no tail, or its head still lists a log, any sign of life refuses the restore, with
`--take-over` too. Nothing can stop such nodes if they are frozen and later thaw, so the manual says to stop them for
good.

**Tests.** `test_a_living_cluster_that_reads_no_tail_is_not_taken_over`.

**Cost.** The operator must stop the old nodes.
