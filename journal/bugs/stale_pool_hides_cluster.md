# Dead kept connections hid a healthy cluster

- **Found by** a tester (a model), with the script `stale_pool_hides_cluster`.
- **How it showed.** A balancer forgot the idle connections of a client, with no reset. A call timed out on one after
  another, opened no new one, and raised `Unavailable`.
- **Cause.** A failure closed only its own connection, and an idle one was always preferred.
- **Fix.** It also closes the connections to that node that have been idle since before it began.
- **Test.** `test_a_time_out_ends_the_connections_that_were_idle_meanwhile` in `tests/client/test_failover.py`.
- **Cost.** Some new connections after a time-out.
