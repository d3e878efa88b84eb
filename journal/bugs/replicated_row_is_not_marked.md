# A row that gained a person by logical replication was not marked

Found by a tester (a model), with the script `replicated_row_is_not_marked`.

**How it showed.** A subscription fed the custodian's table. An update at the source added her, and the gate showed the row after her erasure.

**Cause.** A subscription's worker fires no ordinary trigger.

**Fix.** The two marking triggers are enabled `ALWAYS`. The refusing one is not, since its error would stop the subscription.

The tester also saw that a marking trigger was not renewed once it had been dropped. It now is, like the refusing one.

**Test.** `test_a_row_is_marked_in_the_role_of_a_subscriptions_worker`, `test_a_marking_trigger_that_was_dropped_is_renewed`.

**Cost.** The worker calls a function for each updated row that has keys.
