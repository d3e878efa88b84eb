# A generated tenant column passed the trigger

Found by a tester (a model), with the script `generated_tenant_passes_trigger`.

**How it showed.** The table took an erased tenant's keys after the certificate.

**Cause.** A `BEFORE` trigger sees no generated value.

**Fix.** Such a table gets an `AFTER` trigger. That cannot read a virtual column either, so a table with one is checked
after each receipt.

**Test.** `test_a_generated_tenant_is_barred_or_the_table_says_that_it_is_not`.

**Cost.** In such a table a refused row is written before it is rolled back, so its bytes are in the files until a
rewrite.
