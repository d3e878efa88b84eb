# Find said "none" for a record that was redacted, or went with its person

**Found by** a tester (a model), in a browser.

**How it showed.** Both the console and `efface erasure find --records` did.

**Cause.** An erasure is found by its target's digest. That of a redaction includes the revision, and that of a person
names no record.

**Fix.** Both say what a record's id does not find, and where to look. The call itself is unchanged: a program takes an
erasure in its reply to mean that the id is blocked, and a redacted record is not.

**Test.** `test_find_says_that_it_covers_neither_redactions_nor_records_that_went_with_a_person` and
`test_find_says_what_a_records_id_does_not_find`.

**Cost.** Nothing.
