# A CSV history brought back a dropped person

**Found by.** A tester (a model), with the script `import_brings_back_dropped_person`.

**How it showed.** A stale first row's person was added to the latest row, after a webhook's redaction had dropped him.

**Cause.** That of [import_readds_dropped_person](import_readds_dropped_person.md).

**Fix.** That of [import_readds_dropped_person](import_readds_dropped_person.md).

**Test.** `test_a_stale_row_brings_back_no_person_whom_a_redaction_dropped` in `tests/cli/test_events.py`.

**Cost.** As there.
