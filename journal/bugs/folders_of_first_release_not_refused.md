# A restore took folders of the first releases that `--trust-disk` had refused

**Found by** a model tester, who compared the tests that went with `--trust-disk` with those that replaced them.

**How it showed.** Folders were copied under a release that logged no subjects, and a record then gained a person. She was erased after the
upgrade, and the cluster was lost before the pass had ended. A restore from those folders served her record. So did one that was given later
folders of a spread tenant's first shard, and only old ones of the shard that her records had moved to.

**Cause.** The refusal looked only for an erasure under the old release, and only at later copies of the same shard.

**Fix.** Until the pass has logged the subjects, any later entry of that release refuses a folder. Only later whole copies of all the
tenant's shards lift the refusal.

**Tests.** `test_folders_are_refused_if_an_earlier_release_ran_on_and_no_pass_has_logged_its_subjects` and
`test_a_later_folder_of_one_shard_does_not_answer_for_the_records_that_have_left_it`.
