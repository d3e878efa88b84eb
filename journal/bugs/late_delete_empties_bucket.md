# A late deletion emptied a bucket that the bundle had moved back to

**Found by** a tester (a model), with the script `late_delete_empties_bucket`.

**How it showed.** The request that cleared the old prefix was held on its way, and its node restarted. The bundle was moved
back. The request arrived and deleted every key file, so no snapshot could be restored.

**Cause.** A move back took "no node is revoked or still at work" for "no deletion is on its way". A request can outlive its sender.

**Fix.** Before its first deletion in a bucket, a move writes `moves/cleared` there. No move goes to a prefix that has it, also
with `--abandon`. This replaces the rule about revoked nodes, which also refused prefixes where nothing had been deleted.

**Not chosen.** Removing the note once the deletion is answered. The answer may be to a repeat, while the first request is still held.

**Test.** `test_no_move_goes_back_to_a_bucket_where_a_deletion_may_yet_arrive`.

**Cost.** A prefix that a move has left needs another name. So does the target of a move that failed or was cancelled while keys were copied.
