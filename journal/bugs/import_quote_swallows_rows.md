# Two stray quotes put other people's tickets into one record

**Found by.** A tester (a model), with the script `import_quote_swallows_rows`.

**How it showed.** In a tab-separated export with no quoting, one text began with a quote and a later one ended with an inch
mark. The rows between became the first ticket's text, with exit 0, and outlived their owners' erasure.

**Cause.** That is valid CSV. Only the reader of lists looked for it, and only by asking the cluster for known ids, which an
import does not have.

**Fix.** `Sheet._swallowing` reads each cell of several lines the other way too, with its quotes as text. If a later line
then fits the headings, and has ids where ids belong, the row is bad and the message names that line. The header and the
title are judged alike. Counting separators alone took about any line of prose with two commas for a row of three cells, so
a comma that a space follows does not count, and an id may not have more words than the one above it.

**Test.** The stray quotes, and `test_prose_of_several_lines_is_not_taken_for_rows`, in `tests/cli/test_tickets.py`.

**Cost.** A ticket that quotes a row of exactly this table's shape is a bad row. JSON Lines has no such doubt.

The count of words was wrong both ways, and is replaced: see [sound_quoted_cells_refused](sound_quoted_cells_refused.md).
