# A record with many logged subjects held up a start for minutes

**Found by** the developers, when `wide_redaction_stops_shard.py` could not judge the fix of its own bug.

**How it showed.** After a restart the nodes were not ready within 40 s, and a store process answered nobody.

**Cause.** At a start, a primary checks that its records have every subject that the log names. It unpacked a record's whole list
for each of those, which is over a billion steps for 35,000 subjects, on the event loop. Any record that had gained a subject was affected.

**Fix.** Each record's subjects are compared once, as a set.

**Test.** `test_a_start_reads_a_records_many_logged_subjects_once`

**Cost.** None.
