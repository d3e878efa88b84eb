# What a purger must prove before it deletes or signs

## The problem

Testers (models) showed about thirty ordinary set-ups in which a store was attested while it held the person, and seven in which the purger
destroyed living rows. The purger found a task's rows by a query for their keys, deleted them, and repeated that query as its proof. So whatever made the query
miss a row also made the proof miss it, and a key that was out of date could both spare a row and condemn it.

## The design

**One path.** A task no longer has a deletion of its own. It causes a sweep of its tenant's rows, from a plain read of the whole store, and `outside/judging.py`
decides each row by the cluster's answer to its registration. The task's keys serve only to bar later writes, and as a cross-check in a second plain read.
That removed each adapter's query for keys, PostgreSQL's two indexes, the sweep's saved place, and the tasks that were worked off in the middle of a pass.

**The cluster remembers the store.** It keeps a fingerprint of the address and fields, the serial of the last receipt, and the keys of confirmed tasks, from which a store's own refusal is filled again.

**Trouble belongs to a tenant.** Tasks of tenants that were last reported as stuck are offered last. A sweep's receipt may leave tenants out, and their held erasures get a task in its place.

## Options

| Option | Why not |
| --- | --- |
| A digest of the row's fields in its label, so that only changed rows are registered. | The store must still be read in full to compare them. Publishers would have to compute it too, and the label's format would change. It saves only the registrations. |
| A random id in the store's note as its identity. | A cache loses its note in every restart, and a reindex loses it too, while a staging copy has the same one. The address is wrong only when a store moves, and an operator is there to say so. |
| The serial alone as the sign of a restore. | A restore of one table leaves the note, and one that comes between reading and writing the note is overwritten. Each adapter also gives an epoch: the table's files, the server's run, the indexes' histories. |
| Delete a row that has a redaction's own revision and the retired key, or give it the new key. | An application that updates its row and then sends the redaction needs the second. A source that redacts without raising its revision needs the first. The row cannot tell which, so the erasure waits. |
| A new meaning for `unknown` after a loss. | Purgers in other languages delete on it. The doubtful case got `conflict`, on which they do not. |
| Label OpenSearch documents by a partial update. | It raises `_version`, and nothing shows whether the application counts those itself. A request with `external_gte` cannot also name a `_seq_no`, and a read just before it [let it undo writes](bugs/label_undoes_same_version_write.md). So a pipeline sets the version. |
| Wait for older snapshots before a receipt, so that PostgreSQL's trigger sees the barred keys. | A long `pg_dump` would hold every erasure. The trigger instead tries to insert the keys and rolls that back, since a unique index sees past snapshots. |

## What it costs

Each batch of tasks takes two reads of the whole store, and a registration and a gate check of each row of its tenants. A task that arrives during a read waits for the next.
An interrupted sweep begins again, though it stores no key twice. Each start checks all rows. The ledger keeps 16 bytes for each erased record and custodian.

With 100,000 rows of one tenant in PostgreSQL, four to a record, two erasures took 4.3 and 5.0 s from the request to the certificate. That was on three nodes of a busy machine, and the old purger was not timed beside it.
