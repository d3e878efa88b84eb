# A second header was ignored

**Found by.** A tester (a model), with the script `import_second_header`.

**How it showed.** Two exports were joined, the second with its columns in another order. Its tickets were stored under the
agent.

**Cause.** Only the reader of lists looked for a second header.

**Fix.** `Sheet.rows` stops at one, for both. It also knows a header whose id column has another name, or which has another
separator.

**Test.** `test_no_row_below_a_second_header_is_read_by_the_first` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
