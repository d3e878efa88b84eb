# An alias's filter did not bind the purger

Found by a tester (a model), with the script `filtered_alias_deletes_other_tenants`.

**How it showed.** Erasing a tenant whose custodian had a filtered alias deleted other tenants' documents from the
shared index.

**Cause.** The purger searched and deleted in the concrete index.

**Fix.** Every read refuses an alias with a filter. Searching through it was not enough, since changes by id ignore the
filter. `add` also refuses a second custodian that would give one store's rows another tenant.

**Test.** `test_an_alias_that_gains_a_filter_is_refused`.

**Cost.** Such a store needs `--tenant-field` on the index itself.
