# An export's guard against formulas stayed in an id

**Found by.** A tester (a model), with the script `import_formula_guard`.

**How it showed.** `'+15550142` was imported as it stood, and the erasure of `+15550142` missed the ticket.

**Cause.** The rule knew the apostrophe only before digits.

**Fix.** It now knows it before each character that exports guard: `+`, `-`, `=`, `@`, a tab and a return.

**Test.** `test_a_damaged_id_is_bad_in_every_format_and_in_an_erasure_list` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
