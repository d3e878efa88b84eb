# A person who was only in unread rows was called a mismatch

**Found by.** A tester (a model), in the console, with the purger stopped.

**How it showed.** The preview said "no match" and that the id might be mistyped, and the console left her out by default.

**Cause.** The cluster learns of a row with no keys only when its purger reads it.

**Fix.** A preview lists the tenant's outside stores as `unread_stores`, and the console asks whether to erase such an id. An erasure's
first reply has `found` null for it. That holds beside a running purger too, which reads new rows only daily or for a task.

**Test.** `test_an_id_that_may_be_in_an_unread_store_is_no_mismatch_and_is_asked_about` in `tests/console/test_outside_stores.py`, and
`test_an_id_that_is_only_in_unread_rows_is_not_called_mistyped` in `tests/cli/test_erasing.py`.
