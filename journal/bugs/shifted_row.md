# A shifted row erased a bystander

**Found by.** A tester (a model), with the script `shifted_row`.

**How it showed.** A list's row `C-2,1,200,8052,` has an amount with an unquoted comma and an empty last cell. The command
erased `200`, and an import of such a row stored a ticket under nobody.

**Cause.** The check for misfits let surplus cells pass if they were empty. A shift pushes the last cell out, whatever it
holds.

**Fix.** `Sheet.rows` now gives each row with its problem, so neither caller can leave the check out. Any surplus cell is a
misfit, unless the row has only one value. So is a value to the right of the last heading, which is how a shifted row looks
once a spreadsheet has padded the file.

**Test.** The shifted rows in `tests/cli/test_tickets.py` and `tests/cli/test_erasure_list.py`.

**Cost.** An export that ends every row with a separator, but not its header, is refused; the message gives the cure. In a
file of one row that cannot be told from a shift.
