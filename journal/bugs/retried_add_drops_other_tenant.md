# A retried `add` dropped another tenant

Found by a tester (a model), with the script `retried_add_drops_other_tenant`.

**How it showed.** A retry after a lost reply sent its old list of tenants, and so took a tenant that had been added
meanwhile from the custodian. Its erasures then completed without the store.

**Cause.** The call replaced the whole list, whatever had happened since it was read.

**Fix.** It names the custodian's version, and is refused if that has changed.

**Test.** `test_a_repeated_try_to_add_a_tenant_drops_none_that_was_added_since`.

**Cost.** One more call. Plain HTTP callers must send `if_version` themselves.
