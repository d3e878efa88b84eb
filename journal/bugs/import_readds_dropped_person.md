# An import put a dropped person back on a ticket

**Found by.** A tester (a model), with the script `import_readds_dropped_person`.

**How it showed.** A redaction had dropped Ben. A file had a row from before it and a later one without him. He was a
subject again, and his erasure destroyed Ada's ticket.

**Cause.** To get later rows past `if_related`, the importer copied earlier rows' people into them.

**Fix.** No row's people are changed. The importer asks once for each id whether any of its rows is related to the
stored record, and sends all of them or none.

**Test.** `test_a_stale_row_brings_back_no_person_whom_a_redaction_dropped` in `tests/cli/test_events.py`. Also
`test_no_row_of_a_strangers_history_reaches_the_stored_ticket`.

**Cost.** One or a few more calls for a batch in which an id has several rows.
