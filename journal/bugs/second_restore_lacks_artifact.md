# A shard that had gone back deleted a later post from every later restore

Found by a tester (a model), with `second_restore_lacks_artifact` and `give_up_deletion_outranks_lost_post`.

**How it showed.** An artifact was posted anew from another record, and its former record was deleted. After a restore of an older
snapshot or a give-up, neither the newer snapshot nor the lost folders brought the post back.

**Cause.** The older version lost its last parent, and that deletion was saved as a client's is, with a new seqno.

**Fix.** A post over any artifact with a recipe saves [its fact](restore_deletes_roll_up_of_replaced_artifacts.md), so the older version is vacated and not
deleted. In a restore from folders it ranks at that fact's seqno, however often it was built since. Its vacant children are then built again.

**Test.** `test_a_restore_of_an_older_snapshot_takes_no_post_from_a_newer_one` and `test_the_lost_post_itself_comes_back_from_old_folders`.

**Cost.** Such a post waits for the bundle.

**A gap in the fix.** Its tester (a model) posted the older text again after the give-up, and the lost post still outranked it
(`lost_post_outranks_later_repost`). A repeat now ends the mark: `test_a_repeat_of_the_older_post_after_a_give_up_outranks_the_lost_one`.
