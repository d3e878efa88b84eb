# An imported row with no text outranked a later row of its revision

**Found by** a tester (a model), with `row_without_text_outranks_later_row.py`.

**How it showed.** Two changes shared a revision, and the first had no text. The second was reported as stored, but did not change the fields that the first had set.

**Cause.** So that it would make no empty record, a row with no text was sent as a plain patch, and a patch outranks a write of its revision. `upsert` decided both the rank and whether a record is made.

**Fix.** `upsert` decides the rank, and the text decides whether a record is made. Every row is sent with it.

**Test.** `test_the_last_row_of_a_revision_sets_its_fields_whether_or_not_it_has_a_text`, and the kind `upsert meta` in `test_every_order_and_repeat_leaves_what_the_sources_order_leaves`

**Cost.** None.
