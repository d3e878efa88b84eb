# A label used up a document's next version

Found by a tester (a model), with the script `label_makes_next_write_conflict`.

**How it showed.** With external versions, the application's next revision of each document got 409.

**Cause.** The label was a partial update, which raises `_version`.

**Fix.** The document is written back at its own version. In PostgreSQL, a label likewise skips the table's triggers, or
is rolled back if one changes the row.

**Test.** `test_a_label_changes_neither_the_version_nor_a_digit_of_a_document`,
`test_a_label_lets_no_trigger_change_another_column`.

**Cost.** A label carries the whole document both ways, and a final pipeline is refused.
