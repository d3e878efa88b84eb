# A redaction that had been served was reported as refused

**Found by** a developer (a model), with `storm.py`.

**How it showed.** A redaction's new text was found by a search. Its person was then erased, and the redaction's reply
said `erased`.

**Cause.** The reply looked whether a subject had been erased by then, and not by the time the redaction was logged.

**Fix.** The order in the log decides.

**Test.** `test_one_that_was_shown_before_an_erasure_is_not_called_refused`.

**Cost.** None.
