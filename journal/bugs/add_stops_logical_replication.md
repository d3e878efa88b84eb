# Adding a custodian stopped logical replication

Found by a tester (a model), with the script `add_stops_logical_replication`.

**How it showed.** The subscriber failed on the new column, applied nothing more, and kept her row after her certificate.

**Cause.** `add` changed the schema without asking what copies from it. The two new tables break a publication of all tables in the same way,
and the column breaks a trigger that runs `INSERT INTO history SELECT OLD.*`.

**Fix.** `add` stops with the statements to run first, and receipts [name the publication](../postgres-copies.md).

**Tests.** `test_a_subscriber_is_given_its_statements_first_and_then_follows_the_purge` and
`test_the_keys_column_is_not_added_while_it_would_break_a_trigger`.
