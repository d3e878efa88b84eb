# A time just after a bound counted as before it

**Found by.** A tester (a model), with the script `times_sort_wrongly_within_a_second`.

**How it showed.** With midnight as the bound, a record of a quarter of a second later matched `$lt`, in searches, scans
and `expire`.

**Cause.** Ranges compared letters, a whole second has no fraction, and `.` sorts before `Z`.

**Fix.** The index and the scan put each ISO time, stored or asked for, into one form (`base/iso_times.py`). See [Input
with two readings](../two-readings.md).

**Test.** `test_times_are_compared_as_times_however_they_are_spelled` in `tests/index/test_filters.py`, and
`test_a_filter_with_one_reading_deletes_by_it` in `tests/cli/test_expiring.py`.

**Cost.** A date or time in `meta` takes two values in the index, not one. The index frames of earlier releases are out
of date, so starts read the records' content until compaction has made them again.
