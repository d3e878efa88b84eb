# A patch that came early kept the oldest text

**Found by** a tester (a model), with the script `early_patch_keeps_old_text`.

**How it showed.** A patch of `meta` overtook an edit, a deletion or a redaction, which then got `stale` for good. A
patch that came late was dropped too.

**Cause.** One revision stood for every field.

**Fix.** Each part of a record keeps the highest stamp that has set it ([the design](../event-order.md)).

**Test.** `test_a_patch_that_overtakes_other_events_keeps_only_its_own_fields`.

**Cost.** After a late redaction, a record shows one revision more than its source gave.
