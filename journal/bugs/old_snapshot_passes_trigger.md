# An old snapshot passed the trigger

Found by a tester (a model), with the script `old_snapshot_passes_trigger`.

**How it showed.** A `REPEATABLE READ` job wrote a row with a key that was erased meanwhile.

**Cause.** The trigger read the erased keys in the writer's snapshot.

**Fix.** In such a transaction it asks the unique index, by an insertion that it rolls back.

**Test.** `test_the_trigger_refuses_a_key_that_was_barred_after_the_writers_snapshot`.

**Cost.** A subtransaction for each row that such a transaction writes.
