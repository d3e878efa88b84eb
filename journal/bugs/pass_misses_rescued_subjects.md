# The pass at the upgrade missed the subjects that `--trust-disk` had lost under 1d888f0

**Found by** a model tester, on real nodes of 1d888f0 that were then upgraded.

**How it showed.** Folders were backed up, records gained people, and the backup was started with `--trust-disk`. After the upgrade and its
pass, those people's erasures completed and left their records, summaries and snapshot rows.

**Cause.** Under 1d888f0 such a start forks the log. The nodes log their start first, and then append again what only the bundle had, with no
mark. The pass gave back only the subjects that were logged before the start. Its test had acted that release with a log that did not fork.

**Fix.** The survey moves each start past the subjects and reached records that were logged until the first `Bundled` that covers the start.
The bundle takes no entry of the new history until that copying has ended.

**Test.** `test_they_also_regain_the_subjects_that_a_forked_log_got_only_after_that_start`. The real run that had shown 17 faults showed none.

**Cost.** A change of subjects that failed under 1d888f0 between such a start and the next complete erasure counts as made, as one before it does.
