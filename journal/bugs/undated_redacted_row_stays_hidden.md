# A redacted record's row with no revision stayed hidden after a restore

Found by a tester (a model).

**How it showed.** A row was published after a redaction, in a store with no `--revision`. A restore lost the redacted
version. No sweep gave the row a valid key again, even once the record had been sent again. Nor did a row that PostgreSQL's
trigger had marked get one (`redacted_row_stays_marked`).

**Cause.** A registration with no revision was always `stale` below a redaction.

**Fix.** The row's key dates it, since only a write after that redaction can have given it out. A row that also has a key from
before the redaction still goes.

The test found a second bug. A purger died with `KeyError` when it relabelled a row whose keys were not in the order of its sources.

**Test.** `test_a_redacted_records_row_with_no_revision_is_shown_again_after_a_restore`,
`test_a_row_with_no_revision_and_keys_from_both_sides_of_a_redaction_goes`.

**Cost.** A stale row with no revision is registered once more for each of its other keys before it is deleted.
