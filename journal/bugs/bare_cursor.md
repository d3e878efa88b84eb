# A cursor of an earlier release was accepted from any history

**Found by.** A reader (a model) of the project's own record, with no script.

**How it showed.** After a restore, a feed that went on from a bare number could skip erasures.

**Cause.** A bare number carries no mark of its row, so nothing can say which history it is from.

**Fix.** It gets 409 `foreign_cursor`, as any other cursor that cannot be placed. The feed then starts again, which repeats
events and skips none.

**Test.** `tests/simulation/proof/test_reports.py`, which asserted that such a cursor is accepted, now asserts the refusal.

**Cost.** A feed whose cursor is from before 1d888f0 reads from the start once.
