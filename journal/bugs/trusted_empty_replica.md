# After a trusted start, a replica that had moved since the backup passed for whole though it was empty

**Found by** a tester (a model), on real nodes, with `02_trusted_empty_replica_wipes_shard.py`.

**How it showed.** Six nodes were backed up, and one was removed. The backups were started with `--trust-disk`, two of them 30 s late.
Half of the tenants lost every record, in a cluster that said `healthy`.

**Cause.** The log had given a shard to a node whose backup had nothing of it. That node stayed trusted, and copied its emptiness to
spares. The late nodes then found two trusted replicas, and destroyed their keys before they were merged.

**Fix.** A trusted node becomes suspect in each shard that has a tenant and of which it has no folder. The shard then waits for its other
members, and merges them. A cluster that has never had more than three nodes is left as it was, since no replica moves there.

**Test.** `test_a_replica_that_has_come_to_a_node_since_its_backup_does_not_pass_for_an_empty_one`

**Cost.** If such a shard was truly empty and another member never returns, it now needs a `give-up`.

**A bug that the fix brought.** Another tester (a model) showed it with `03_new_tenant_and_new_node_stick.py`. A shard that was truly empty at the backup
had all its replicas doubted, and its merge waited for good for a node that was added since, whose key was gone. Now a node is not doubted in a shard that it has
held since before the shard's first tenant: nothing was copied to it, so its backup can only lag. Revoking such a keyless node whatever it guards was not chosen,
since newer folders with its key's shares may yet be found. `test_a_shard_that_was_empty_at_the_backup_waits_for_no_node_that_was_added_since` shows it.

**And a bug in that cure,** which a third tester (a model) showed with `01_upgraded_nodes_disagree_after_trusted_start.py`. The rule was applied by each node from its own state.
A checkpoint of an earlier release lacks the first holders, while a node that is added later replays the whole log. Their terms parted for good, and writes hung.
Now the starting node names the shards in its `Restarted`, and `apply` only follows that: `test_a_trusted_start_does_the_same_on_a_checkpoint_that_lacks_the_first_holders`.
In an upgraded cluster a node may so be doubted in a shard that was truly empty, and the wait for a keyless node can still occur there.
That tester also found it in restored clusters, where shards with no tenant got no first holders. They now do: `test_a_shard_that_a_restore_left_empty_has_first_holders`.
And it showed what the cure gives back: a first holder that was down for every write answers 404 until the other backups start, as any backup that lags does. Nothing is lost.

**Left.** A folder that was copied while its replica was still being filled [passes for whole](open/trusted_half_filled_replica.md). The keys that went before the
merge are a bug of their own.
