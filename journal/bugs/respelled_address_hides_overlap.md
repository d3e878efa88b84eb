# Two tenants' custodians shared a store under two names of its host

Found by a model that read the code.

**How it showed.** `add` took one store as `127.0.0.1` for one tenant and as `localhost` for another. Each could then
delete the other's rows.

**Cause.** Stores were compared only by their URLs.

**Fix.** Each custodian leaves its address in the store, and `add` compares those too. A copy of a store has those
claims as well, so they are bound to the index's uuid, or to the database's oid with the server's start or its own
address. PostgreSQL's system identifier would not do, since every clone of a server shares it.

**Test.** `test_another_tenants_store_is_refused_under_another_name_of_its_host`,
`test_a_copy_of_a_database_does_not_inherit_its_claims`.

**Cost.** One more row in `efface_notes` for each table. A Valkey user that may not touch `efface:claims` still goes by
the URL, as does an emptied cache until its purger has run.
