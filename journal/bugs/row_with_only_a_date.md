# A row's date or rounded time put it on the wrong side of a removal

Found by testers (models).

**How it showed.** A row with no keys and the revision `2026-03-02` was deleted for a redaction at ten that day, though it was newer. One with `20260303`
was deleted for any earlier redaction in microseconds. A row whose time was rounded up past its record's deletion undid that, and was shown.

**Cause.** A date counted as its midnight, digits that spell a date as a plain number, and a rounded time as exact.

**Fix.** The purger asks again with the day's last microsecond. If the answers differ, the row is neither deleted nor shown. Digits that spell a date are
converted like other times. A row follows a deletion only if the earliest time that rounds to its own does.

**Tests.** `tests/simulation/outside_stores/test_doubtful_rows.py`.
