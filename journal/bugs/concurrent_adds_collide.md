# Two first calls of `add` in one schema collided

Found by a tester (a model), with no script.

**How it showed.** One failed on `pg_type_typname_nsp_index`.

**Cause.** `CREATE TABLE IF NOT EXISTS` does not see a table that another transaction is creating.

**Fix.** The set-up takes an advisory lock.

**Test.** `test_the_tables_of_one_schema_are_prepared_at_once`.

**Cost.** The set-ups of one database take turns.
