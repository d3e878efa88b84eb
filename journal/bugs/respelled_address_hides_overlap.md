# Two tenants' custodians shared a store under two names of its host

Found by a model that read the code.

**How it showed.** `add` took one store as `127.0.0.1` for one tenant and as `localhost` for another. Each could then
delete the other's rows.

**Cause.** Stores were compared only by their URLs.

**Fix.** Each custodian leaves its address in the store, and `add` compares those too. A copy of a store has those
claims as well, so they are bound to the index's uuid, or to the database's oid with the server's start or its own
address. PostgreSQL's system identifier would not do, since every clone of a server shares it.

A cache loses its claims, and a Valkey user may be kept from `efface:claims`. Nothing else that Valkey tells about itself outlasts
a restart. So the absence of a claim is no longer taken as proof. A Valkey fingerprint has a fourth part, for its database's number,
and `add` refuses while another tenant's custodian with that part has neither a claim here, nor a note under the same URL.

**Test.** `test_a_custodian_is_refused_while_another_tenants_may_be_on_its_server`, `test_another_tenants_store_is_refused_under_another_name_of_its_host`,
`test_a_copy_of_a_database_does_not_inherit_its_claims`.

**Cost.** One more row in `efface_notes` for each table. Another tenant's custodian on a second Valkey server needs `--apart`,
and `add` scans the server's names once more.
