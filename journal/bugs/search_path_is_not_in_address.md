# Two tables of one name had one fingerprint

Found by a tester (a model), with the script `search_path_is_not_in_address`.

**How it showed.** A second `add`, as a role with another schema, dropped the first table, which was then attested.
Another tenant's table was refused as the same store.

**Cause.** The address had the table and the database as they were typed.

**Fix.** It has the database, schema and name that the server resolves.

**Test.** `test_the_fingerprint_is_of_the_table_that_the_name_leads_to`.

**Cost.** `PostgresTable.fingerprint` connects, and may raise `StoreError`.
