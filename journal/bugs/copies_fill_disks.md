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

**Tests.** In `tests/simulation/test_full_disks.py`, from `test_a_nearly_full_node_whose_replicas_would_fill_another_disk_stays_in_its_shards` on,
and `test_a_vote_goes_to_a_nearly_full_disk_only_if_a_majority_of_the_nodes_may_need_it`.

**Cost.** If no node has room, a shard stays at two replicas. From five nodes up its writes then stop, and a lost holder is not revoked.
A nearly full node that tries to leave in vain holds up its shards' erasures for about 20 s in ten minutes.

**Catching up.** A node that held a copy already was taken back with no look at its room. It now refuses if the shard has grown by more than
it has to spare, and the leader sends the replica to a node with room. The shard's erasures wait for that copy.
Tests: `tests/simulation/test_catching_up.py`, and on real nodes `test_a_replica_with_no_room_to_catch_up_goes_to_another_node`.

**Left.** With three nodes, or if no other has taken its place in a minute, it still catches up out of its reserve. A replica that is behind cannot
sign, so to refuse for good would stop the shard's erasures, and to destroy it would give up a third copy. The growth also counts no edits,
whose earlier versions take room until they are compacted.
