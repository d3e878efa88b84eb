# A purge wrote its person into a history table

Found by a tester (a model), with the script `purge_writes_person_into_history`.

**How it showed.** The purger's `DELETE` fired an audit trigger, which copied her row. She was attested as `physical`.

**Cause.** The purger looked only at its own table.

**Fix.** Its deletions leave such triggers out, and its receipts [name what else holds the rows](../postgres-copies.md).

**Tests.** `tests/outside/test_postgres_copies.py`.
