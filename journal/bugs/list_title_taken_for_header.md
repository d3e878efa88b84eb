# A list's title was taken for its header, and the wrong people were erased

**Found by** a tester (a model), with `list_title_taken_for_header.py`.

**How it showed.** A list had the title `Matched on,Email` above the header `Email,Requester`. With `--allow-unmatched`, the
requesters were erased and the listed people stayed. So it was below a second header that shared only that heading with the
first.

**Cause.** A later row counted as a header only if it shared two headings, or had the key's in the same column.

**Fix.** A row with the key's heading in another column, and only words where ids should be, stops an import. It stops a list
unless the cluster knows its id, since `ada,customer` under `customer,role` is a person.

**Test.** Two cases of `test_anything_ambiguous_stops`, and `test_a_second_table_is_seen_by_its_one_heading_in_common`.

**Cost.** A valid row of that shape is refused, with its line. `--literal-ids` takes it in an import.

The next tester got past it with the headings `Parent1` and `E-mail` (`list_title_with_digit_heading.py`), and saw it stop an import
at the country `ID`. A list now takes any word that is no address for a heading, and compares only letters and digits. To let the
country pass, an import stopped only if the row before had ids of another kind. That let a true header below a title pass too
(`import_title_taken_for_header.py`), so it was undone, and the message names `--literal-ids`.
