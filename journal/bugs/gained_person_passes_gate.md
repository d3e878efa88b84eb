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
That hides an innocent row [until then](orm_publish_stays_hidden.md), and each update of a row with keys calls a function, which was not timed.
The test is `test_a_row_that_gains_a_person_is_hidden_until_it_is_swept`.

**Fixed for generated columns and other triggers.** A tester (a model) proposed a trigger that runs after the write. That would have
to update the row again, which fires the table's own triggers twice, so it was not built. Instead the triggers' names begin with a tilde,
so that they fire last, and they work out a generated column from its expression, which serves for virtual ones too. The tests are
`test_a_row_is_marked_if_a_trigger_or_a_generated_column_adds_the_person` and
`test_the_marking_trigger_is_renewed_when_a_generated_column_has_another_expression`. Each update of a row with keys works out such an
expression two or four times more, which was not timed.

**Fixed after a rename.** If the source of a generated column was renamed, the trigger swallowed its error and marked nothing
(`renamed_source_stops_marking`). It now marks every update that it cannot judge, and the purger renews it before each look for marked rows.

**Fixed for readers that name a row's people.** Valkey and OpenSearch have no trigger, and in PostgreSQL a program that writes every column
back looks like a publisher. So `allowed` and the gate take each row's subjects, and allow a key only if its record has them. Asking whether
they are erased was the first idea, but would let a `read` token ask that of anybody. It costs a digest for each subject, and a look at the record's head.

**What is left.** [Nothing can help](../limits.md#a-row-that-has-gained-a-person-passes-the-gate) a reader that sends only keys, where no trigger sees the write.

**Tests.** `tests/simulation/outside_stores/test_named_rows.py`, and `test_a_marking_trigger_that_a_rename_has_outdated_marks_every_update_until_it_is_renewed`.
