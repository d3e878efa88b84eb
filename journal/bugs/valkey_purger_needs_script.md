# A Valkey purger without `SCRIPT` deleted nothing

Found by a tester (a model), with the script `valkey_purger_needs_script`.

**How it showed.** For a user with `EVAL` and `INFO` but no `SCRIPT`, each round failed before any deletion.

**Cause.** The purger insisted on loading the script that only writers without `INFO` call.

**Fix.** It goes on if the server refuses `SCRIPT`. Those writers' `put` then raises, and stores nothing.

**Test.** `test_keys_are_barred_without_the_command_script`.

**Cost.** None.
