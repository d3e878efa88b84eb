# Destroying three nodes of seven lost acknowledged writes

It was a documented limit, which a reviewer (a model) found to be merely costly to lift.

**How it showed.** A record was acknowledged after a snapshot, its shard's three disks were destroyed, and the shard was given up. The record was gone.

**Cause.** Only the three replicas had the write, and from seven nodes up they are a minority.

**Fix.** In such a cluster each write is [copied to the bundle](../carbons.md) before its reply, and a give-up merges the copies. Writes from before
the first snapshot, or before the seventh node, [were covered later](../carbon-bases.md).

**Tests.** `tests/simulation/bundle/test_write_backups.py`, and `tests/cluster/test_lost_shard.py` on real nodes. The schedules look into the carbons at each completed erasure.

**Cost.** [See the design](../carbons.md#cost).
