# Ids that only the store takes for equal were attested

Found by a tester (a model), with the script `store_equal_ids_are_attested`.

**How it showed.** A record was erased by an upper-case id that a `uuid` or `citext` column holds in lower case, or its
tenant's collation ignored case. The row stayed, with no warning.

**Cause.** Only a `citext` tenant counted as ignoring case.

**Fix.** So does any `uuid`, `citext` or nondeterministic column. The purger asks the cluster about the upper and lower
case of each record and subject in one, and a row is a fault if either is erased. The cluster has only digests, so that
missed an erasure of `McAnn`. In a tenant with a custodian, such an erasure now also logs the digest of its lower case.

**Test.** `test_an_id_that_is_erased_in_mixed_case_is_a_fault_only_where_case_is_ignored`,
`test_an_id_that_is_erased_in_a_case_that_the_table_ignores_is_a_fault`,
`test_a_tenants_collation_may_ignore_case`.

**Cost.** One or two more questions to the cluster for each such row in each sweep, in batches. An id in mixed case
takes a second digest in the log.
