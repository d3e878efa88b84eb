# A second trusted start could leave every shard unserved

**Found by** a tester (a model), on real nodes, with `06_second_trusted_start_deadlocks.py`.

**How it showed.** Backups were started with `--trust-disk`, and one node that came late replaced its data key. Then newer folders,
with one entry that the bundle lacked, were trusted. All reads got 503, and a `give-up` was refused.

**Cause.** A node that has left a fork calls its disk old, and did so even when it was trusted. So no replica was whole, and the merge waited
for the late node. That one could not open its key, and could not revoke itself until two others were whole.

**Fix.** The operator's word holds for a folder that has just left a fork, as it does for one with no stray entry.

**Test.** `test_two_trusted_folders_that_leave_a_stray_entry_do_not_wait_for_the_third`

**Left, by reading.** A merge still waits for a member whose key is beyond recall, if its shard has no whole replica for another
reason. A `give-up` is refused until that node is stopped. That is [open](shard_waits_for_keyless_member.md).
