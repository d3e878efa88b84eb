# A purge wrote its person into a history table

Found by a tester (a model), with the script `purge_writes_person_into_history`.

**How it showed.** The purger's `DELETE` fired an audit trigger, which copied her row. She was attested as `physical`.

**Cause.** The purger looked only at its own table.

**Fix.** Its deletions leave such triggers out, and its receipts [name what else holds the rows](../postgres-copies.md).

**What the first fix missed.** It took `audit.chunks` for `chunks` itself, and did not see a trigger that read the row through a child, a view or a list of
tables, or had a comment before its target. Those still copied her, and were not named. Its trials also left her bytes in a history that had a custodian.

**What the second fix missed.** A namesake on the function's `search_path`, a stable function that reads the row, an operator, and a second table's trigger.
The first two are now read from the source. No list of words is complete, so each deletion also compares `pg_stat_xact_user_tables` before and after, and
notes in its own transaction the tables that it wrote to. Counters do not say what was written, so an outbox or a count is named too.

**Tests.** `tests/outside/test_postgres_copies.py`.
