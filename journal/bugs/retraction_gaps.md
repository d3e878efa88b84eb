# Three gaps in the retraction of a refused write's subjects

Found by a model's reading, and reproduced by hand-written schedules in commit 9481f4a, from which the fixes are taken. There
is no script.

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A fork's rescue kept a logged subject and dropped its retraction | The next restore erased a bystander's record | `control/rescue.py` leaves out what the fork itself retracted, and keeps a retraction only for subjects from before the fork | `test_a_fork_of_the_control_store_brings_back_no_subject_that_was_taken_back`, `test_a_retraction_that_only_a_forked_bundle_holds_is_kept` |
| After a restore, a first write was not logged again under a retraction in flight | A second restore freed the record from that subject | Every subject that is not stored yet counts | `test_a_refusal_takes_back_no_subject_of_a_first_write_after_a_restore` |
| A try that only a lost primary had was merged after its subjects were retracted | The record gained subjects that were in no log | The refusal stamps the record anew before it retracts, so the old try loses the merge | `test_a_try_that_only_a_lost_primary_has_does_not_land_after_its_subjects_were_taken_back` |

Passing retractions on unchanged would have been a leak, since their positions mean other entries in the winning log.

**Cost.** A refusal that retracts stores the record once more, which can fence another caller's write of it once.
