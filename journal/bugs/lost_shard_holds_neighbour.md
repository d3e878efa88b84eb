# A lost shard held up the erasures of tenants that had nothing on it

**Found by** a tester (a model), on real nodes.

**How it showed.** A tenant was spread after a snapshot, lost its new shard, and had an erasure. Erasures of all tenants on
its old shard then waited for the snapshots, until that shard was given up.

**Cause.** The archive signs for a shard through one position, for all its tenants. The old shard's files hold the moved
records, so the purge had to ask their new owner which of them had gained the person.

**Fix.** Once the shard's replicas have been away for `evict_after_s`, the log answers in its stead, as it does after a
give-up. It has every subject that a record has gained, since that is logged before the write. Skipping the owner with no
answer would have left such a row in a `verified` snapshot. A receipt that leaves a tenant out would have changed a signed
format.

A cluster that was founded by a release which logged no subjects waits until [the pass at the upgrade](../upgrade-pass.md) has read that shard.

**Test.** `tests/simulation/restores/test_lost_shard_neighbours.py`.

**Cost.** In that state, a subject whose write got 503 counts as added, so its erasure takes the record's row from the
snapshots.
