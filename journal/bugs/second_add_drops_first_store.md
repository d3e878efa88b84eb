# A second `add` replaced a custodian's store

Found by a tester (a model), with the script `second_add_drops_first_store`.

**How it showed.** `add` under one name for two databases left the first unpurged, and its tenant attested.

**Cause.** The guard compared only the table's name, and a store of one tenant confirmed any tenant's task.

**Fix.** `add` compares the fingerprint that the cluster keeps. A store of one tenant confirms only that tenant's tasks.

**Test.** `test_a_custodian_keeps_to_its_store_and_a_store_to_its_tenants`,
`test_a_store_of_one_tenant_confirms_no_other_tenants_task`.

**Cost.** A store that moves needs `add --replace`.
