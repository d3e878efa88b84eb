# A ticket was taken for a second header

**Found by.** A tester (a model), with the script `sound_row_taken_for_header`.

**How it showed.** A row with the country `ID` and the channel `email` stopped an import.

**Cause.** The fix of [import_second_header](import_second_header.md) took the key's heading and any one other for a header.

**Fix.** At least half of the row's values must be headings, unless the key's stands in its own column.

**Test.** `test_a_row_with_two_values_that_are_also_headings_is_no_header` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
