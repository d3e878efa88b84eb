# `expire` compared unlike dates by their letters

**Found by.** A tester (a model), with the script `expire_misreads_dates`.

**How it showed.** With values such as `12/30/2099` and the bound `2024`, or ISO values and the bound `now-90d`, every
ticket was deleted.

**Cause.** A range takes any text, and `expire` deleted each page of the scan as it came.

**Fix.** `expire` first asks `client/doubts.py` about every matching record, and deletes nothing if one may match only
by its spelling. The import remarks on a column of such dates. See [Input with two readings](../two-readings.md).

**Test.** `test_a_filter_with_two_readings_deletes_nothing` in `tests/cli/test_expiring.py`. Also
`test_one_doubtful_record_on_any_page_keeps_all`.

**Cost.** The ids of all matching records are held in memory, and scanning no longer overlaps with deleting. One odd
value stops the whole expiry until the range leaves it out.
