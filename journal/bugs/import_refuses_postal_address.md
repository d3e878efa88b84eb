# An import refused a ticket with a postal address

**Found by.** A tester (a model), with the script `import_refuses_postal_address`.

**How it showed.** With numbers for ids, a line such as `12, Rue Victor Hugo, 75001 Paris, France` in a quoted text made a bad row.

**Cause.** Since [the last fix](sheet_silent_misreads.md), any line that began with a number and had enough commas could pass for a row.

**Fix.** A number before a comma and a space, or at the start of an amount, is prose if it has more or fewer digits than the
row's id and is over 100 away from it. Taking every such number for prose would miss `1002, ben, hello` inside row 1001.

**Test.** `test_a_line_that_begins_with_a_number_far_from_the_id_is_prose` in `tests/cli`.

**Cost.** A swallowed row with such a far id and a space after it is missed. A line that begins with a number like the id is still refused.
