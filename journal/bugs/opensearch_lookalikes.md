# What only looked like another's held OpenSearch's erasures up

Found by a tester (a model), with the script `opensearch_lookalikes`.

**How it showed.** With dynamic mappings, a living `aB3x` beside an erased `ab3x` was a fault, and so was a tenant
`Tenant` beside `tenant`. An index that was made from another tenant's mapping stopped the purger.

**Cause.** A field counted as ignoring case if any of its forms did, and a dynamic one is both `text` and `keyword`.
Claims were copied with the mapping.

**Fix.** A field ignores case only if all of its forms do. Claims lie under the index's uuid.

**Test.** `test_an_id_or_tenant_that_differs_only_in_letter_case_is_no_fault`,
`test_an_index_is_read_though_its_mapping_was_copied_from_another_tenants`.

**Cost.** In a dynamic field, another case of a person's id is now [a near id](unkeyed_near_subject_is_attested.md), as
it is in a `text` column, and holds nothing up.
