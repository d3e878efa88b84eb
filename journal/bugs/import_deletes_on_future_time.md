# An import took `9999-12-31` for a deletion

**Found by.** A tester (a model), with the script `import_deletes_on_future_time`.

**How it showed.** A source wrote that time for a living ticket, and the import deleted the ticket with exit code 0.

**Cause.** `is_deletion` doubted only the first days.

**Fix.** A time that is yet to come makes a bad row. One with no zone may be up to 14 hours ahead, since a local clock
can be.

**Test.** `test_a_time_that_is_yet_to_come_deletes_nothing` in `tests/cli/test_events.py`.

**Cost.** Such a source must leave the cell empty.
