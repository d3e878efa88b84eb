# Sound cells of several lines were taken for swallowed rows

**Found by.** A tester (a model), with the script `sound_quoted_cells_refused`.

**How it showed.** Eight files that a CSV writer had made were refused: a letter that ends in `Thanks,`, a line of JSON, a
line break to the left of a list's id.

**Cause.** The fix of [import_quote_swallows_rows](import_quote_swallows_rows.md) took any one word for an id. A list also
looked up the row's own id as one that had been swallowed.

**Fix.** With commas or semicolons, the line's id must have the shape of the one above it: an address, or the same signs,
and digits or a first capital alike. With tabs or bars, which prose does not have, any line that fits is a row.

**Test.** `test_prose_of_several_lines_is_not_taken_for_rows` in `tests/cli/test_tickets.py`, and
`test_the_same_people_in_any_dress` in `tests/cli/test_erasure_list.py`.

**Cost.** With commas, stray quotes still join two rows unseen if their ids differ in shape, or their people are named in different ways.
