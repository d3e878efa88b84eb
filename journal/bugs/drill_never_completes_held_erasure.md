# A drill kept the tasks of the custodians that it dropped

Found by a tester (a model), with the script `drill_never_completes_held_erasure`.

**How it showed.** An erasure that was held never completed in a drill, and waited on nobody.

**Cause.** The ledger followed only `SetCustodian`.

**Fix.** It also looks at each node's start.

**Test.** `test_a_drill_completes_the_erasures_that_waited_for_a_store`.

**Cost.** None.
