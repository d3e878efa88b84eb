# The purger took an erased key off a row

Found by a tester (a model), with the script `purger_strips_erased_key`.

**How it showed.** A row had an erased key, and named another record. The purger replaced the key and attested, and the
gate showed the row again.

**Cause.** Any key that a row's own records did not explain was dropped as soon as one of theirs was new.

**Fix.** A row gives up a living or erased key only for another key of the same record, which the keys' common prefix
shows. With an erased key of another record it is a fault. Deleting it would destroy a row that was filled anew.

**Test.** `test_a_row_that_now_names_another_record_neither_goes_for_its_old_key_nor_loses_it`.

**Cost.** A row that is filled from another record, and not published again, holds up its first record's erasure. The
test replaces one that asked for such a row to be shown.
