# A row that has gained a person passes the gate

Found by a tester (a model). It is what is left of the script `outside_row_gains_person`.

**How it shows.** A plain update adds her to a row that has keys. After her erasure the gate shows it, until the purger
deletes it before the certificate.

**Cause.** The gate gets only keys, and nobody has told the cluster that she is in that record.

**The cluster alone cannot fix it.** With and without that update, the cluster has had the same calls and the gate gets the same request, so
no change of the cluster can answer the two differently. It could refuse all of a tenant's keys from each erasure until the
purger's receipt, which would blank every search meanwhile.

**Fixed for PostgreSQL.** This file once said that a trigger cannot tell such an update from a `publish`. A tester (a model)
showed with `gained_person_trigger_demo` that it can, since `UPDATE OF` fires whenever a column is set, even to its old value.
A row that gains a person or a record, without its keys being set, now gets a key of no record, which the next sweep drops.
That hides an innocent row [until then](../orm_publish_stays_hidden.md), and each update of a row with keys calls a function, which was not timed.
The test is `test_a_row_that_gains_a_person_is_hidden_until_it_is_swept`.

**Fixed for generated columns and other triggers.** A tester (a model) proposed a trigger that runs after the write. That would have
to update the row again, which fires the table's own triggers twice, so it was not built. Instead the triggers' names begin with a tilde,
so that they fire last, and they work out a generated column from its expression, which serves for virtual ones too. The tests are
`test_a_row_is_marked_if_a_trigger_or_a_generated_column_adds_the_person` and
`test_the_marking_trigger_is_renewed_when_a_generated_column_has_another_expression`. Each update of a row with keys works out such an
expression two or four times more, which was not timed.

**What is left.** Valkey and OpenSearch have no trigger. In PostgreSQL, a program that writes every column back looks like a
publisher, and a trigger whose name begins with a letter outside ASCII still fires later. A changed expression is followed only once the trigger is renewed.

**Not tried.** `allowed` could take each row's subjects as an option. No program would have to change, and those that gave them would be safe in every store.

[The limits](../../limits.md#a-row-that-has-gained-a-person-passes-the-gate) argue that nothing can help the programs of today.

**Test.** `test_the_gate_hides_a_row_that_has_gained_an_erased_person`, which is expected to fail.
