# After a give-up and a spread, writes that were sent again brought an erased person's words back

Found by a tester (a model), on real nodes.

**How it showed.** A ticket of two people was lost in a `give-up`, and its range then moved to another shard. One of the two was
erased. The update that named only the other was sent again, and stored with the words of both.

**Cause.** The log's subjects were heeded by the shard that had been reloaded, but a loss belongs to the range.

**Fix.** A record that is not there is judged by all that was logged before the cluster's last loss, as its living subjects were
already. The same mistake was in `outlived`, where a summary of such a record was missed by the erasure of its new subject. That
now asks whether any of the tenant's shards has gone back.

Heeding the log for stored records of the other shards too would let a write that got 503 take a bystander's record.

**Tests.** `tests/simulation/spreading/test_lost_ranges.py`.

**Cost.** After a give-up of one shard, each batch of new records on the tenant's other shards asks its first shard once.
