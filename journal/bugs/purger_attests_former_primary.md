# A purger kept its connection through a failover

Found by a tester (a model), with the scripts `purger_attests_former_primary`, `purger_stuck_after_failover`.

**How it showed.** It deleted from the former primary and attested, or stayed on a standby or a frozen server for ever.

**Cause.** A connection was dropped only once it had closed, and no query had a time limit.

**Fix.** Each batch begins and ends on new connections, and compares their epochs. PostgreSQL connections must be
writable, and are cut after 60 s without an answer to a read.

**Test.** `test_each_batch_of_tasks_is_read_and_checked_on_new_connections`,
`test_a_frozen_server_fails_the_call_and_the_next_one_connects_anew`.

**Cost.** New connections for each batch, and every 30 s.
