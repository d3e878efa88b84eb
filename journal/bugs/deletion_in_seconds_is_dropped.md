# A deletion in seconds was dropped as stale

**Found by** a tester (a model), with the script `deletion_in_seconds_is_dropped`.

**How it showed.** Revisions were ISO times, and a later feed gave seconds. The next day's deletion was left out with exit 0.

**Cause.** A revision has no unit, and `stale` always read as "a later revision is stored".

**Fix.** The primary has both numbers, so it judges: if the stored one reads as a time and is over ten times the event's,
`stale` gets a message, and the import has a bad row. That needs no token that may read. It holds for edits too, and for a
deletion with no revision that a redaction bars. Rows of one id in two units are bad before anything is sent.

**Test.** `test_a_row_in_another_unit_is_not_called_stale`.

**Siblings,** found by a second tester (a model). An older event in a finer unit replaced the text, undid a deletion, or brought
back redacted words. A later one in a coarser unit got `stored` if it had one new key, though its text was dropped. Now an event is
refused if it and any of the record's stamps are times in two units, and sort otherwise as numbers than as times. To refuse every
much higher revision would stop counters that jump, and any change of unit. To convert revisions would change what reads show and
outside rows carry. The first fix also refused a backfill at revision 0, and a file of a counter that had grown tenfold.
