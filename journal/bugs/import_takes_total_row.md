# An import took a row of totals for a ticket

**Found by** a tester (a model), with a file as a spreadsheet saves it.

**How it showed.** A last row `Total,35,` was stored as the ticket `Total` of the person `35`.

**Cause.** A sum under a column of numbered people looks like one more of them.

**Fix.** A row whose id is such a label, and whose text has no letter, is a bad row. `--literal-ids` takes it. Only English
labels are known: a rule by shape alone would refuse real tickets with no text.

**Test.** `test_a_row_of_totals_is_no_ticket`.

**Cost.** None.
