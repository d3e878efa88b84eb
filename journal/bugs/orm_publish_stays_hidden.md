# A row that was published through an ORM stayed hidden for a day

Found by a tester (a model), with the script `orm_publish_stays_hidden`.

**How it showed.** `publish` added a person to a row and returned true. The gate hid the row until the daily check.

**Cause.** The ORM left the unchanged keys out of its update, so the trigger took it for a plain update and marked the row.

**Fix.** An idle purger sweeps the marked rows. A partial index would find them faster, but building it would lock
each upgraded table.

**Test.** `test_a_marked_row_gets_its_keys_without_an_erasure_or_a_check`.

**Cost.** One connection reads the table for up to a hundredth of the time. The row is hidden for five seconds, or for a
hundred times as long as that read takes.
