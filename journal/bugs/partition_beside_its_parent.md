# A partition and its parent could have custodians of different tenants

Found by a tester (a model), as a lead beside the script `overlapping_prefix_deletes_other_tenant`.

**How it showed.** The check of `add` took the two for separate stores, so one tenant's erasure could reach the other's rows.

**Cause.** It compared only the tables' own addresses.

**Fix.** A table also names its ancestors and its partitions as sharing its rows.

**Test.** `test_a_partition_shares_rows_with_its_parent_and_not_with_its_sibling`.

**Cost.** None.
