# One token's uploads locked every new connection out

- **Found by** a tester (a model), with the script `busy_connections_lock_out`.
- **How it showed.** With 4,096 uploads under way, each new connection was reset: the erasures of other tenants, and
  `/healthz`.
- **Cause.** The oldest idle connection gave way, and that was the newcomer.
- **Fix.** The newest quarter is spared. If none of the rest is idle, the oldest of the token that holds most gives way.
- **Test.** `test_with_no_idle_connection_the_token_that_holds_most_gives_way` in `tests/http/test_connection.py`.
- **Cost.** At the limit, a busy connection may be closed.
