# Two stray quotes joined two rows again

**Found by** a tester (a model), with the script `import_joins_rows_again`. It came with [an earlier
fix](import_refuses_postal_address.md).

**How it showed.** Rows 9870 and 10234 became one record of the first's person, if the cell after the second id was empty or
began like `404 error`.

**Cause.** That fix took a line for prose if its number is far from the first and a pause or an amount follows. An empty cell
counted as a pause.

**Fix.** Only a space is a pause, and a line with an address under a person's heading is never prose.

A second tester showed the same with customer ids such as `C-52` (`import_joins_rows_of_numbered_people`), so those count as
addresses do.

**Test.** `test_a_row_between_stray_quotes_is_no_prose_because_its_id_is_longer`.

**Cost.** A few more valid texts are refused, with the cure.
