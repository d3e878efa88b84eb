# An import stored people whose ids a spreadsheet had rounded

**Found by** a reader (a model) of the project's own record (K16).

**How it showed.** Ids of over 15 digits were stored with zeros at their end, and an erasure of the true id matched nothing.

**Cause.** One such id may be true, and rows were judged one at a time.

**Fix.** The import stops once six digits past the fifteenth have been seen, in two people or more, and all are zeros. A rule
for single rows would refuse one true id of 18 digits in a thousand.

A list to erase needs no such rule, since an id that matches nothing already stops it. An emptied cell in a list of one
column is the same bytes as a blank line, and names nobody.

**Test.** `test_a_column_of_people_that_a_spreadsheet_has_rounded_stops_the_import`.

**Cost.** True ids that all end in zeros need `--literal-ids`.
