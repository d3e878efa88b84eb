# A sweep undid a deletion that had no revision

Found by a model that read the code.

**How it showed.** A row's revision rose by a plain update, and its record was then deleted with no revision. The next
sweep revived the record, and the gate showed the row.

**Cause.** Such a deletion follows only the revisions that the cluster has seen, and a sweep's registration counted as a
new event, like a publisher's.

**Fix.** A sweep's registration has `row_key`, and gets `conflict` [unless revisions place it](../lives-of-rows.md).

**Test.** `test_a_sweep_undoes_no_deletion_that_has_no_revision_and_a_publisher_does`.

**Cost.** A row that really is newer stays hidden until it is published.
