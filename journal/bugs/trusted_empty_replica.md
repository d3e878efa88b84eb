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

**A bug that the fix brought, which is open.** Another tester (a model) showed it with `03_new_tenant_and_new_node_stick.py`. A shard that was truly empty at the backup
has all its replicas doubted, and its merge waits for a node that was added since, whose key is gone. The fix stays, since a silent loss is worse than a wait
that an operator can end. `test_a_shard_that_was_empty_at_the_backup_waits_for_no_node_that_was_added_since` is expected to fail.

**A cure that was undone.** The state noted who had held each shard since before its first tenant, and did not doubt those. That cured the script, and testers (models) broke it twice:

| Form | What went wrong |
| --- | --- |
| `apply` decided from the note | A checkpoint of an earlier release lacks it, while a node that is added later replays the whole log. Their terms parted for good, and writes hung. |
| The starting node decided, and logged the shards | With the bundle away it decided from its backup's old state, and answered 404 for acknowledged records. An old log also no longer replayed to its checkpoint. |

In both forms a first holder that had missed every write answered 404 until the others started. `test_a_backup_that_missed_every_write_denies_no_record_while_the_others_are_away`
now guards that. Revoking a keyless node whatever it guards was not tried, since newer folders with its key's shares may yet be found.

The rule is not tied to a version. No release logs a trusted start, but one that an unreleased commit logged on four or more nodes replays with other terms on a node that is added later.

**Left.** A folder that was copied while its replica was still being filled [passes for whole](trusted_half_filled_replica.md). The keys that went before the
merge are a bug of their own.
