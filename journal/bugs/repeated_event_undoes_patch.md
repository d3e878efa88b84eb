# A repeated event undid a patch with no revision

**Found by** a tester (a model), with the script `repeated_event_undoes_patch`.

**How it showed.** An acknowledged `legal_hold` vanished when the source sent its last event again.

**Cause.** The patch borrowed the stored revision, so the repeat tied with it and won.

**Fix.** Each part of a record keeps the highest stamp that has set it ([the design](../event-order.md)).

**Test.** `test_no_repeat_undoes_a_later_change_with_no_revision`.

**Cost.** A patched record stores a stamp for each patched key.
