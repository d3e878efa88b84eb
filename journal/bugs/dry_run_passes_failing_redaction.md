# A dry run passed a redaction that the import then refused

**Found by.** A tester (a model), with the script `dry_run_passes_failing_redaction`.

**How it showed.** `--dry-run` exited with 0 and named no redaction. The import exited with 6.

**Cause.** The dry run sent each row with a false `if_version`, so it never reached the later checks.

**Fix.** A dry run takes the import's own path (`importing/sending.py`), and the cluster makes its real plan and stores
nothing.

**Test.** `test_a_dry_run_ends_as_the_import_does` in `tests/cli/test_events.py`, and
`tests/cli/test_imported_histories.py`.

**Cost.** A dry run needs the cluster and a token that may write. It used to pass with a remark without them.
