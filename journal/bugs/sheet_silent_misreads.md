# Three files were misread with no remark

**Found by.** A tester (a model), with the script `sheet_silent_misreads`.

**How it showed.** Two stray quotes put Ben's ticket into Ada's record, when a cell of his row began with a space. A list
headed `User` skipped the person `user`. `8,052` with `--subject-separator ,` became the people `8` and `052`.

**Cause.** A line inside a cell was parted only at commas with no space after them. A repeated header was dropped with no
look-up. Ids were checked for damage only after the cell had been parted.

**Fix.** A line is also parted at every separator, and is a row if it begins with like ids, however many cells follow. A
word before a comma and a space is still prose, but a list looks it up. A list also looks up the id in a repeated header. A
cell of people is checked whole as well as in parts. A first try took `well, yes, thanks` for a row.

**Test.** In `tests/cli`: `test_a_swallowed_row_is_seen_wherever_its_spaces_and_commas_are`,
`test_a_number_with_a_comma_is_not_parted_into_people` and `test_a_person_whose_id_is_the_heading_is_not_skipped`.

**Cost.** `101,102` as two people needs `--literal-ids`, or a space after the comma.
