# A pooler hid rows from the purger, and passed its settings on

Found by a tester (a model), with the scripts `pooler_hides_rows_from_purger`, `purger_breaks_pooled_sessions`,
`pooler_reads_lagging_standby`.

**How it showed.** Behind PgBouncer, a row-security policy gave a false receipt, and the application got the purger's
settings. Pgpool-II sent the reads to a lagging standby.

**Cause.** The adapter took its connection for one session of the primary.

**Fix.** Each call is one transaction with its own settings, and each page says whether a standby gave it.

**Test.** `test_no_setting_outlasts_a_call_and_none_is_needed_from_an_earlier_one`,
`test_a_standby_is_neither_dialled_nor_believed`.

**Cost.** `physical` needs a direct connection.
