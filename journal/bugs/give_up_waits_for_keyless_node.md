# A shard that was given up waited for ever for a node with no key

Found by a tester (a model), on real nodes.

**How it showed.** Three nodes were backed up, and the cluster grew to five. All disks were lost, and the backups were started with
`--trust-disk`. A shard on the two new nodes was lost and given up. It was never refilled, and no erasure completed.

**Cause.** The new nodes' keys were dealt after the backup, so they could open no replica until they were revoked. That waits for
their shards to be whole. The give-up made them members, and its refill waited for them.

**Fix.** A give-up leaves out each node whose store does not answer and whose key the keepers say is beyond recall. If too few
nodes are left, it is refused. The others make the shard whole, and those nodes then revoke themselves and begin again.

Letting them revoke themselves first would destroy the key to disks that the operator may still put back.

**Test.** `tests/simulation/proof/test_keyless_nodes.py`

**Cost.** Such a give-up may take two seconds longer.
