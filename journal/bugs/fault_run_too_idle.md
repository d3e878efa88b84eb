# A fault run failed by chance with `too_idle`

**Found by** the developers: `test_a_restore_takes_nothing_back_and_shuts_the_thawed_cluster_out` failed once outside CI.

**How it showed.** No promise was broken, but the judge wants three rebuilt summaries as evidence, and the run had fewer.

**Cause.** The load ended by the clock, and the evidence is a matter of chance. A summary counts only if one of its records is
erased and another is never even asked for, and a restore spends over 30 s of the run with no cluster. Six runs with the same
seed gave 6, 16, 18, 23, 30 and 38.

**Fix.** `--seconds` is now the least time. Load and faults then go on until the history holds twice the least evidence, since the
last erasures undo some, or for 120 s more. The judge's thresholds, the seeds and the faults are unchanged, so a run is at least
as long and as strict as before. Going on with the load alone was rejected: a cluster that does nothing under faults would then pass.
The test that loads a running cluster waits for the same condition.

**A gap in the fix.** Its tester (a model) saw that a cluster several times slower would now pass, and that the test of a running cluster
could wait without a limit. A run now goes on only if it has had enough erasures, records and late writes in the time first given.

**Test.** `test_faults_go_on_for_a_run_that_was_unlucky_and_not_for_one_that_was_slow`

**Cost.** An unlucky run is longer. The product is unchanged.
