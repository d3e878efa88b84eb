# A renamed tenant column stopped all writes with keys

Found by a tester (a model), with the script `renamed_tenant_column_stops_writes`.

**How it showed.** The application's writes failed in the trigger.

**Cause.** The trigger's function names the column, and a rename does not follow it there.

**Fix.** The function goes on without a column that is not there. The purger stops until `add` names the new one, and
the sweep after that deletes what came meanwhile.

**Test.** `test_a_renamed_tenant_column_stops_only_the_writes_of_erased_keys`.

**Cost.** A subtransaction that writes nothing, for each row with keys. Until that `add`, the table takes an erased
tenant's keys.
