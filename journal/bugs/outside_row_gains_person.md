# A receipt trusted the rows' keys and the query for them

Found by a tester (a model), with the scripts `outside_row_gains_person`, `null_key_hides_row_from_purge`,
`reindexed_keys_are_not_found`.

**How it showed.** A row was attested and stayed if it had gained a person, had a null for a key, or lay in an index
that analysed the keys.

**Cause.** The deletion and the second look were the same query for keys.

**Fix.** Each receipt follows [a sweep of the tenant's rows](../earned-receipts.md) from a plain read. No adapter has a
query for keys.

**Test.** `test_an_erasure_takes_a_row_that_has_gained_its_person_under_its_old_key`,
`test_a_deletion_that_only_seems_to_have_happened_is_not_confirmed`.

**Cost.** Two reads of the store for each batch of tasks.
