# Bad redaction is overtaken

**Found by.** A tester (a model), with the script `bad_redaction_is_overtaken`.

**How it showed.** Later rows kept a corrected redaction from being made.

**Cause.** Only texts waited, and only for some faults.

**Fix.** Every later row but a redaction waits.

**Test.** `test_no_later_row_overtakes_a_bad_redaction`.

**Cost.** None.
