# `expire` deleted records whose date meant never

**Found by** a tester (a model), with `expire_deletes_other_nevers.py`.

**How it showed.** `19000101`, `"00000000"` and `1601-01-01` passed the guard.

**Cause.** It knew a list of five days, and only with marks between their parts.

**Fix.** Every day before 1905 counts, as text or as a number. A spreadsheet's day 0 is still taken for the number 0, since nothing tells it from an amount.

**Test.** `test_a_filter_with_two_readings_deletes_nothing`

**Cost.** None.
