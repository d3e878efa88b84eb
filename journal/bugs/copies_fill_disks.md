# Replicas were copied with no look at their size

**Found by** a tester (a model), with the script `one_full_disk_fills_the_others`, and then in the code.

**How it showed.** The replicas of a lost node could fill another disk, which stopped the writes of all its shards.
[A nearly full node](one_full_disk_stops_writes.md) guarded against that by staying in its shards unless every other node had room
for all its replicas. With disks of one size that never held, so its shards took no writes.

**Cause.** A node took any replica while it was above its reserve, and placement knew neither sizes nor free space.

| Option | Verdict |
| --- | --- |
| Give a copy up when it reaches the reserve | That disk's writes have stopped by then, and the copy would begin again |
| Only let the leader choose by size | Primaries take spares by themselves, and the leader's figures are seconds old |
| **The node that takes a copy decides, and the leader follows** | Chosen |

**Fix.**

- A primary's probe says how large the shard is. The node sets that much aside or refuses (`shard/intake.py`).
- The nodes report sizes and free space. The leader sends a replica elsewhere if its node has no room, and evens out only onto roomy ones.
- A nearly full node no longer asks beforehand. It leaves, and goes back if a shard finds no spare, since that shard's erasures would wait for good.
- A vote does not pass from a sick node to a disk that etcd would fill.

**Tests.** In `tests/simulation/availability/test_full_disks.py`, from `test_a_nearly_full_node_whose_replicas_would_fill_another_disk_stays_in_its_shards` on,
and `test_a_vote_goes_to_a_nearly_full_disk_only_if_a_majority_of_the_nodes_may_need_it`.

**Cost.** If no node has room, a shard stays at two replicas. From five nodes up its writes then stop, and a lost holder is not revoked.
A nearly full node that tries to leave in vain holds up its shards' erasures for about 20 s in ten minutes.

**Catching up.** A node that held a copy already was taken back with no look at its room. It now refuses if the shard has grown by more than
it has to spare, and the leader sends the replica to a node with room. The shard's erasures wait for that copy.
Tests: `tests/simulation/replication/test_catching_up.py`, and on real nodes `test_a_replica_with_no_room_to_catch_up_goes_to_another_node`.

**With no other node to take it,** as in a cluster of three, it still caught up out of its reserve. That stopped the writes of all the node's
shards for a minute, after which it left them all. It now stays behind for as long as its shard has enough whole replicas for a write,
and replicas that catch up together set their room aside. If the shard loses another replica, the primary asks again with no size,
and the reserve is used. A replica that is behind cannot sign. So once it has had no room for a minute, and the others have signed for an
erasure, its node deletes it. That used to happen after half of `evict_after_s`.

| Option | Verdict |
| --- | --- |
| Catch up only when an erasure is owed | Erasures come all the time, so nothing would change |
| Count a replica that is still loading as lacking all its bytes | After a restart on a half-full disk, those that loaded first would be refused |
| **Stay behind, and delete the copy for an erasure** | Chosen. The shard has two replicas until there is room for a whole copy |

**Edits** do not show in the growth, and their earlier versions kept the disk in its reserve until the next sweep, or for good if no file
was half dead. A sweep now follows at once, and within the reserve it compacts files that are a quarter dead.
The tests of both are in `tests/simulation/replication/test_catching_up.py`, and on real nodes
`test_a_replica_of_three_with_no_room_to_catch_up_stops_neither_writes_nor_erasures`.

**One replica that fits nowhere else** kept a nearly full node in all its shards. The leader now moves its other replicas away, one at a
time, until it has room. Test: `test_a_replica_that_fits_nowhere_else_stops_no_other_shard_of_its_nearly_full_node`.

**Left.** From five nodes up, that one shard takes no writes if those moves free too little. We tried to let the node
[stay out until an erasure is owed](../../experiments/full_node_stays_out.patch), while a cramped spare took the writes. In the simulation all
45 writes were stored, where none is today. But the node then could not catch up, and an erasure had not completed after 300 s,
which today it does. A stuck erasure is worse than a refused write. That shard now [takes half of the reserve](../full-disks.md#one-full-disk-of-five) first.
