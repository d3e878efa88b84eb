# A row that was updated without pause held erasures up

Found by a tester (a model), with the script `hot_deleted_row_holds_erasures`.

**How it showed.** A deleted record's row had a busy counter, and another person's erasure waited for good. A like
script then showed that in OpenSearch even an erased person's busy document stayed.

**Cause.** Each deletion needed the version that was read before the cluster was asked.

**Fix.** A publication now [changes the row's key](../lives-of-rows.md), so the last of eight tries goes by lineage and
keys alone. In OpenSearch, a script on the shard compares those and deletes in one step. It runs only after a conflict.

**Test.** `test_an_erased_or_deleted_row_goes_though_it_is_written_before_each_deletion`,
`test_a_change_of_another_field_stops_only_the_deletion_of_one_version`.

**Cost.** A busy row is lost if, within that last try, its record is revived and the row is rewritten without new keys.
