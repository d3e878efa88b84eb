# An import counted a redaction that redacted nothing

**Found by** a tester (a model), with the script `import_counts_redaction_that_was_none`.

**How it showed.** A corrected file with the same revision gave "Redacted 1", and an answer still served the struck
word.

**Cause.** The same as in [second_redaction_same_revision](second_redaction_same_revision.md).

**Fix.** The node refuses the second redaction, so the row is bad.

**Test.** `test_another_redaction_at_the_same_revision_is_refused`.

**Cost.** None.
