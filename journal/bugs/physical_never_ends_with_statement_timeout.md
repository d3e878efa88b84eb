# A statement timeout stopped `physical` for ever

Found by a tester (a model), with the script `physical_never_ends_with_statement_timeout`.

**How it showed.** Each rewrite was cancelled, and no receipt came at any level.

**Cause.** The purger's session had the database's `statement_timeout`.

**Fix.** It lifts the timeout, and a cancelled rewrite gives `logical`.

**Test.** `test_the_databases_statement_timeout_cancels_no_rewrite`.

**Cost.** None.
