# A marker that a restore brought back condemned a living row

Found by a tester (a model), with the scripts `restore_deletes_living_row`, `restore_deletes_living_outside_row`,
`restore_deletes_rows_of_rewritten_record`.

**How it showed.** A record was deleted, a snapshot taken, and the record published again. After a restore, the sweep
deleted its row from the user's table.

**Cause.** Every marker answered a registration with `unknown`, and the purger deleted on that.

**Fix.** A higher revision revives the record. A marker from before the last loss answers `conflict` unless the row's
revision is below its own, and the row then stays hidden. A row with no revision likewise outlives the loss of its
redacted record.

**Test.** `test_a_deletion_that_a_loss_has_brought_back_condemns_only_older_rows`,
`test_a_row_with_no_revision_outlives_the_loss_of_its_redacted_record`.

**Cost.** Rows of records that really are deleted may stay hidden until the deletion is sent again.
