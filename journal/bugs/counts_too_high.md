# A certificate counted more records than there were

Found by testers (models), with the scripts `certificate_counts_too_many`, `repeat_doubles_count`,
`tenant_count_too_high` and `counts_what_was_gone`. A store that restarts between an erasure and a spread was known too.

**How it showed.** 40 records were certified as about 70 if the tenant was spread while the erasure was open, and a node
was down, restarted or paused, or the erasure was repeated. A record that had gone with its person was counted again
when it was erased by its id.

**Cause.** The ledger adds up the largest count of each shard. That is right only if all replicas agree on which shard a
record counts in. Each store guessed that from what it remembered, so one that had missed something counted moved
stubs in their new shard. A replica that was out of sync counted its stale slice. A stub counted like a record.

**Fix.** The ledger keeps a tenant's ranges as they were at each open erasure, and the debt carries them. A count that was
made at a repeat is not used. Only a replica that is in sync at the entry counts then. Any other counts as copies only
what still has content, and takes a stub for the record's own erasure only if it saw that there was none before.

The same mistake was in `removed`: a replica that was suspected signed again and added its copies again, and a new
replica counted stubs that it had been sent. A suspected replica now forgets its counts.

**Options.** The primary could log the keys that each erasure reached, and the ledger count a set. That is 16 bytes a
record in every checkpoint while the erasure is open, and does nothing for a whole tenant. Commit 9481f4a kept the ranges
with every batch; one entry for each change of ranges is enough.

**Tests.** `tests/simulation/proof/test_counts.py`.

**Cost.** One more look-up of each target after the purge, for writes that met the tombstone on their way to a backup.
`removed` is lower than before after a restart in mid-purge. An erasure that is open across the upgrade goes by the
present ranges, as it did.
