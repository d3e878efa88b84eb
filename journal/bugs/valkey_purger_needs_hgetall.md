# A purger without HGETALL failed once a record was deleted

Found by a tester (a model), with the script `valkey_purger_needs_hgetall`.

**How it showed.** Every round failed, so erasures waited.

**Cause.** The digest of a whole entry needed that command.

**Fix.** The digest is left out if the command is withheld. A publication shows in the entry's keys all the same.

**Test.** `test_a_deleted_records_entry_goes_without_the_command_hgetall`.

**Cost.** Such a purger does not see a rewrite that keeps the old keys.
