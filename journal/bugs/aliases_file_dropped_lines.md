# A file of aliases lost some of them, with exit 0

**Found by** a tester (a model), with two lines for each user at one revision.

**How it showed.** For about 40% of the users the earlier line won, so no request found them by their address. With one alias a line, all but one
were dropped. The id `4417.0` was stored, though an import calls it damaged. So was the last of two `aliases` keys, and an empty file passed.

**Cause.** The command sends 32 lines at once, and only revisions order them. It had none of the importer's checks.

**Fix.** Two different lists at a subject's highest revision stop the file before anything is stored. Letting the last one win would still drop
the parts of a list, and nobody can tell those from a change. A damaged id is a bad row, a repeated key or an empty file is bad input, and a new tenant is named.

**Tests.** `test_a_file_of_aliases_that_would_drop_some_is_refused`, `test_a_file_of_aliases_may_have_a_history_and_no_damaged_id`.

**Cost.** One call for the tenant's `subject_match`.
