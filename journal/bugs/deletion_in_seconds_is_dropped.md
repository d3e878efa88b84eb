# A deletion in seconds was dropped as stale

**Found by** a tester (a model), with the script `deletion_in_seconds_is_dropped`.

**How it showed.** Revisions were ISO times, and a later feed gave seconds. The next day's deletion was left out with exit 0.

**Cause.** A revision has no unit, and `stale` always read as "a later revision is stored".

**Fix.** The primary has both numbers, so it judges: if the stored one reads as a time and is over ten times the event's,
`stale` gets a message, and the import has a bad row. That needs no token that may read. It holds for edits too, and for a
deletion with no revision that a redaction bars. Rows of one id in two units are bad before anything is sent.

**Test.** `test_a_row_in_another_unit_is_not_called_stale`.

**Left.** An older event in a finer unit still wins over a stored one in a coarser unit. Revisions may be counters that jump,
so the cluster refuses no higher one.
