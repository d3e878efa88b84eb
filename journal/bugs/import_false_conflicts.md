# An import called stored rows conflicts

**Found by.** A tester (a model), with the script `import_false_conflicts`.

**How it showed.** One refused row made rows with `if_version` go again, and be reported as `conflict`.

**Cause.** The client cut the importer's batch into several calls. When a later one was refused, the importer halved and
sent the whole batch again.

**Fix.** The importer cuts by the client's own rule first, so each refusal is of a call that stored nothing.

**Test.** `test_one_refused_row_does_not_make_stored_rows_conflicts` in `tests/cli/test_totals.py`.

**Cost.** Each record is encoded twice.
