# Stray quotes still swallowed a person with a longer name

**Found by.** A tester (a model), with the script `quote_still_swallows_row`.

**How it showed.** In a tab-separated export, `Mary Jo Smith` below `Ann Lee` was taken for prose.

**Cause.** An id could not have more words than the one above it.

**Fix.** That of [sound_quoted_cells_refused](sound_quoted_cells_refused.md).

**Test.** `test_a_line_with_as_many_tabs_as_the_header_is_a_row_whoever_it_names` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
