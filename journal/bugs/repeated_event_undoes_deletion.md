# An import that ran again undid a deletion

**Found by** a tester (a model), with the script `repeated_event_undoes_deletion`.

**How it showed.** A ticket that a file with no revisions had deleted came back.

**Cause.** The marker kept the stored revision, and of equal revisions the last to arrive won.

**Fix.** Each part of a record keeps the highest stamp that has set it ([the design](../event-order.md)).

**Test.** `test_a_change_with_no_revision_outlasts_a_repeat_also_after_a_restore`.

**Cost.** A write at a marker's revision gets `stale`.
