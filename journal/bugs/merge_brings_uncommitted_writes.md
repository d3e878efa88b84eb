# A dead primary's uncommitted writes came back in a merge

**Found by** a tester (a model), with the scripts `merge_destroys_bystanders_record`, `dead_primarys_write_breaks_hold` and `dead_primarys_post_hangs_merge`.

**How it showed.** On five nodes, a primary died with writes that only its disk had, and the shard went on. After a power cut it was merged with the spare.
A held record was deleted, or a bystander's record went with an erased person whom the lost write had added. If an answer had been made from a replaced artifact, the merge never ended.

**Cause.** The highest seqno won, committed or not, and a start loaded no earlier version. A give-up merged the same way.

**Fix.** The replica [rolls those writes back](../rolling-back.md), in `shard/replication/rollback.py`. A late merge leaves them out, and spares the text of a record whose hold is in force.

**Test.** `test_rollbacks.py`, `models/rollback.py`, and the fault `merge_a_former_primary` in the random schedules.

**Cost.** See the decision. Until an upgrade to version 8 is finished, the bug remains.

**A fault of this fix,** which a tester (a model) found with `catching_up_replica_never_makes_room`. A replica that was catching up no longer swept, so on a tight disk
the versions that its copy had replaced kept it out for ever. The primary's probe now tells a former member when every change before the present epoch is committed or logged as
discarded. It then sweeps each slice that has nothing left to roll back (`test_a_replica_that_has_missed_only_edits_makes_room_for_them_by_sweeping`).
To have rolled back in this term would not be enough, since that can come before the `Discard`, and a copy brings uncommitted changes too.
A slice with a write that a start has left in doubt still waits for room, and a sweep that has begun goes on if the replica joins again.
