# Dry run exit differs

**Found by.** A tester (a model), with the script `dry_run_exit_differs`.

**How it showed.** A dry run had another exit code than the import.

**Cause.** It only remarked on the language, and its requests shared nothing.

**Fix.** It refuses the language, and repeats the row that made the record.

**Test.** `test_a_dry_run_follows_a_history_that_is_longer_than_a_request`.

**Cost.** None.
