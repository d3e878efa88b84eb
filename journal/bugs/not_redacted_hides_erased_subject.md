# `NotRedacted` hid another record that was not written

**Found by** a tester (a model), with `not_redacted_hides_erased_subject.py`.

**How it showed.** One call had a redaction that was too late, and a write that would add an erased person.
`NotRedacted` named only the first.

**Cause.** Each of the two refusals listed its own records, and only one can be raised.

**Fix.** `NotRedacted` names both kinds, in its `ids` and its message. An exception of both classes was the other
choice, but a handler of `HasErasedSubject` would then swallow a failed redaction.

**Test.** `test_a_late_redaction_does_not_hide_another_record_that_was_not_written`.

**Cost.** None.
