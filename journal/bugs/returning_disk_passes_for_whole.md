# A returning disk passed for whole though it lacked writes

**Found by** a developer (a model), in the code of [an earlier fix](lost_disk_told_from_older.md). It has no script.

**How it showed.** A node started on an empty disk, and the shard took writes while that was being filled. Both other replicas
were then lost, and the first disk was put back. The shard went on as healthy without those writes.

**Cause.** The state took the lost disk back whatever had happened since. The log does not show writes.

| Option | Verdict |
| --- | --- |
| Take no disk back if another replica was trusted at the swap | Nodes start one after another, so that nearly always holds. The right disks would never end a loss. |
| Take no write until the replica is filled | Writes would stop for a whole copy |
| **Log the first write** | Chosen |

**Fix.** While a lost disk could still be taken back, the primary logs `Outdated` before it acknowledges a write. That disk then
counts as old. The shard is lost, and a `give-up` keeps all that the disk has.

**A case beside it.** A disk's stamp leaps when it is put back, so at its second return it was not known, and the shard needed a
`give-up`. The state now takes the new stamp once another start shows that it was heard. Forgetting the first stamp at once
would not do: if the new one was never heard, the wrong disk's stamp would take its place.

**Tests.** `test_a_disk_is_whole_no_longer_once_its_replacement_has_taken_a_write` and
`test_a_disk_that_was_put_back_is_known_when_it_is_put_back_again`.

**Cost.** One entry in the log for each shard of a swapped disk, which its first write waits for.
