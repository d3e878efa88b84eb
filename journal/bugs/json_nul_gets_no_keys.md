# A row with a NUL in its JSON got no keys

Found by a model that read the code.

**How it showed.** In a table with an update trigger, the row stayed hidden.

**Cause.** The check that no trigger changes the row went through `jsonb`, which has no NUL.

**Fix.** It compares each column's text.

**Test.** `test_a_row_with_a_nul_in_its_json_gets_keys_beside_a_trigger`.

**Cost.** None.
