# One nearly full disk stopped its shards' writes until an operator came

Found by a tester (a model), in the manual. It is N44 and D1, and has no script.

**How it showed.** One node of four was down to its reserve. Its shards refused every write, though the rest had room.

**Cause.** A node counted as failing only under an eighth of its reserve, and the refusals kept it from getting there.

| Option | Why not, or why |
| --- | --- |
| Move its replicas away | It needs a fourth node, and writes would wait for the copy. The balancer knows no free space, and would move them back. |
| Drop it at once | A purge or a merge often makes room within seconds, and its erasures would then wait for nothing. |
| Drop it after a minute, as a sick node | Chosen. Failover, spares and revocation already deal with those. |

**Fix.** A node that has been within its reserve for a minute says that it is sick, if the others that are well and have room are a
majority and enough for a write. Its stores then report their disk as exhausted, so primaries drop it and do not take it back. When
a second disk fills or a second node dies, and it is needed, it stops saying so and catches up out of its reserve. Without that
condition it would count as away, and a dead node beside it could never be revoked.

**Tests.** `test_one_nearly_full_disk_stops_no_writes_for_long`, `test_a_nearly_full_node_that_is_needed_stays_in_its_shards_and_signs`,
and on real nodes `test_writes_go_on_without_one_nearly_full_disk_and_its_node_catches_up_later`.
`test_a_full_disk_that_refuses_the_probe_its_canary_ends_no_process` now fills two disks, since one no longer refuses the canary.

**Cost.** Once the node has left its shards it cannot sign, so their erasures wait until it has room, or for `evict_after_s`. It is
then revoked and wipes its replicas, as any lost node is. A cluster of three has two replicas meanwhile.

**What the first fix broke.** A tester (a model) gave six disks little room, in the script `one_full_disk_fills_the_others`. From five nodes up
a spare joins at once, and its copy could fill a disk whose shards had been sound. [Copies now heed the free space](copies_fill_disks.md).
