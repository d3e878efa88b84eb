# Damage to a write backup showed only when it was needed

Found by a model that read the limits, with no script.

**How it showed.** A write backup or a recovery segment rotted in the bundle. Nothing noticed until its shard was lost, which then waited
for an operator, and lacked acknowledged writes.

**Cause.** A primary checked only that its objects were listed.

**Fix.** Every 30 s it reads back up to 128 objects that it has not read, and the 8 that it read longest ago (`shard/recovery/read_back.py`). One
that fails its hash counts as gone, and so is made again from the replica.

**Left.** Damage since the last reading, and the wait for an interim snapshot after one is damaged. Backups already stay until a newer snapshot is whole.

**Test.** `test_what_rots_in_the_bundle_is_made_again_before_a_lost_shard_needs_it`.

**Cost.** Each object is read once more, and each shard makes up to 16 further reads a minute, of about a megabyte at most.
