# An import passed over a deletion's `if_version`

**Found by** a tester (a model), with `import_drops_if_version.py`.

**How it showed.** A file of nothing but the API's deletions was read as tickets, and deleted a record that had changed since.

**Cause.** Only `chunks` shows that lines are records, and a ticket's other fields are passed over.

**Fix.** A ticket's line with `if_version` is a bad row, which names `--format records`.

**Test.** `test_a_deletions_if_version_is_never_passed_over`

**Cost.** None.
