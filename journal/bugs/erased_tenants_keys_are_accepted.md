# A store took an erased tenant's keys

Found by a tester (a model), with the script `erased_tenants_keys_are_accepted`.

**How it showed.** After a tenant's certificate, the trigger and `ValkeyCache.put` stored its rows.

**Cause.** A task for a whole tenant has no keys to bar.

**Fix.** A digest of the tenant's name is barred, and every row counts as having it.

**Test.** `test_a_store_that_says_it_bars_a_tenant_refuses_all_its_keys`.

**Cost.** One hash for each write.
