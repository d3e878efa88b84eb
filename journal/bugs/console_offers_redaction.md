# New erasure offered a target that always failed

**Found by** a tester (a model), in a browser.

**How it showed.** Choosing "Redaction" gave an error about an unknown field.

**Cause.** One table served to name an erasure's target and to offer targets.

**Fix.** The form has its own, `ERASABLE`.

**Test.** `test_only_targets_that_can_be_erased_are_offered`.

**Cost.** Nothing.
