# A row with no keys spelled the person otherwise

Found by a tester (a model), with the script `unkeyed_near_subject_is_attested`.

**How it showed.** She was erased by an upper-case uuid. The purger then registered her row in lower case, made it
visible, and attested.

**Cause.** The check for near ids knows only registered subjects.

**Fix.** As for [equal ids](store_equal_ids_are_attested.md). For other spellings, `wait` and `efface erase --wait` look
for near ids again once the erasure is complete, since the purger has registered every row by then.

A caller who does not wait is still not told. The cluster could keep digests of each erased id's near forms and hold the
erasure, but a near id may be another person, and [such a hold has no cure](opensearch_lookalikes.md).

**Tried and failed.** [A patch](../../experiments/held_lookalikes.patch) made such a row a fault, and the known bug's test passed. But then each
new row of a living `aB3x` stopped all of its tenant's erasures, long after `ab3x` had her certificate. The patch has that test.

**Not tried.** A hold of only that erasure, and only while it is open, which the caller would end by repeating it. [A later review](../limits.md#a-last-review) rejects it.

**Test.** `test_an_id_that_is_erased_in_a_case_that_the_table_ignores_is_a_fault`, `tests/outside/test_near_rows.py`.

**Cost.** As for equal ids, and one more read for each wait in a tenant with a custodian.
