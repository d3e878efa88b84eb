# Ditto marks made a list skip a person

**Found by.** A tester (a model), with the script `list_skips_swallowed_row`.

**How it showed.** Two rows had a `"` to the left of the id. They were read as one, and the command said that all was
complete.

**Cause.** The lookup of swallowed ids assumed that the quoted cell began to the right of the id's column.

**Fix.** The shared check of [import_quote_swallows_rows](import_quote_swallows_rows.md), which needs no known id. The
lookup stays for swallowed rows that do not fit the headings.

**Test.** `test_anything_ambiguous_stops` in `tests/cli/test_erasure_list.py`.

**Cost.** Nothing that was measured.
