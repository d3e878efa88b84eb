# A restore waited for ever for one dead node

**Found by** a tester (a model), with `restore_minority_down`.

**How it showed.** One of three restored nodes died while the snapshot loaded, and nothing was ever served.

**Cause.** The loader waited for every member, and no node is revoked while no replica of its shard is trusted.

**Fix.** A node whose steps have failed for 10 s leaves the shard's members, since the snapshot has all that it could bring. If
fewer are left than a write has disks, another node is filled in its place. It stays a holder, so erasures wait for it or revoke
it as usual. Calling the filled replicas trusted would have been shorter, but one may have lost its disk since it was filled.

A refill does not do this, since a member may hold a newer copy. There the shard counts as lost, and can be given up again.

**Test.** `test_a_restored_cluster_serves_though_one_node_dies_during_the_load`, on three and five nodes.

**Cost.** A node that starts 10 s after the others copies its replicas from them.
