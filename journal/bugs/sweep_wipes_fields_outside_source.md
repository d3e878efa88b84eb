# A label wiped the fields outside `_source`

Found by a tester (a model), with the script `sweep_wipes_fields_outside_source`.

**How it showed.** After `add`, no document had the field that `_source.excludes` names.

**Cause.** OpenSearch rebuilds a changed document from `_source`.

**Fix.** Every read refuses an index whose `_source` is not whole.

**Test.** `test_an_index_that_might_be_misread_or_damaged_is_refused`.

**Cost.** Such an index cannot have a custodian.
