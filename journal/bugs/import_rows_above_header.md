# Tickets above the header were dropped

**Found by.** A tester (a model), with the script `import_rows_above_header`.

**How it showed.** A sheet was sorted with its header. Forty tickets above it were neither stored nor reported, with exit 0.

**Cause.** A row counted as a ticket only if every named column was filled, optional ones too.

**Fix.** A row with two of an id, a person and a text is reported, unless it is a label and one value.

**Test.** `test_a_ticket_above_the_header_is_reported_and_a_title_is_not` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
