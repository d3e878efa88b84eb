# Two old disks overwrote a replica that was dropped while in sync

**Found by** a developer (a model), on seven real nodes, when a scene of [an earlier cure](../last-copies.md) lost its race with a copy.

**How it showed.** A write was acknowledged on three replicas, and one of them was then dropped. The other two started on copies of their
replicas and manifests from before the write. When the third returned, it was made to hold what they held. The write was gone for good, and
the cluster was healthy.

**Cause.** A replica that starts was compared with every disk of the writes since its shard became short of replicas, but not with the third
disk of the last writes before that.

**Fix.** That first set of writers counts too. The dropped replica is compared if it is up, and else merged on its return.

**Test.** `test_two_old_disks_do_not_overwrite_a_replica_that_was_dropped_while_in_sync`, and `python -m tests.cluster.last_copies dropped_replica`.

**Cost.** From five nodes up, a replica that starts while the third is away may wait 1.5 s for it, as one of three nodes does.
