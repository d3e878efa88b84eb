# A custodian deleted the rows of another, whose prefix began with its own

Found by a tester (a model), with the script `overlapping_prefix_deletes_other_tenant`.

**How it showed.** With the prefixes `answers:t1` and `answers:t10`, an erasure in t1 deleted a living entry of t10.
Patterns and aliases of OpenSearch could overlap likewise.

**Cause.** `add` compared the digests of addresses only for equality.

**Fix.** An adapter lists the addresses that would share rows with it, and `add` compares those too. For Valkey they are
the shorter prefixes, and the longer ones that have a note or an entry. In OpenSearch each purger leaves a claim in the
`_meta` of its indexes, and each read checks those, since an alias can change later. Valkey has
such claims in one hash, for custodians that an earlier release added.

**Test.** `test_a_prefix_that_overlaps_another_tenants_is_refused`,
`test_names_that_share_an_index_are_rivals_in_either_order`,
`test_an_alias_that_gains_another_tenants_index_is_refused`.

**Cost.** `add` scans the names in Valkey twice more if other tenants have custodians.
