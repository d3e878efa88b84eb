# UTF-8 that was read as cp1252 passed for an id

**Found by.** A tester (a model), with the script `import_mojibake_cp1252`.

**How it showed.** `groÃŸ@example.org` was imported, and outlived its person's erasure.

**Cause.** The rule knew the later bytes only as Latin-1 shows them, and only four first bytes.

**Fix.** It knows cp1252's too, and the first bytes of Latin, Greek, Cyrillic, Hebrew and Arabic letters and of all longer
characters. Taking every first byte would refuse `JOSÉ’S`.

**Test.** `test_a_damaged_id_is_bad_in_every_format_and_in_an_erasure_list` and `test_an_id_that_only_looks_odd_is_kept` in
`tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
