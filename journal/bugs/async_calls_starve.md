# Some calls of a busy `AsyncClient` were never sent

- **Found by** a tester (a model), with the script `async_calls_starve`.
- **How it showed.** With 200 tasks on one client, some calls, erasures too, neither returned nor raised for as long as the
  others had work.
- **Cause.** A queue that stood served only its newest calls, and tasks that never give up kept it standing.
- **Fix.** Every fourth turn goes to the oldest call. The other three still go to the newest, so that callers who give up
  and retry cannot keep a cluster down after a stall.
- **Test.** `test_callers_that_never_give_up_do_not_keep_the_oldest_waiting` in `tests/client/test_backlog.py`.
- **Cost.** After a stall, up to a quarter of the turns go to calls that are about to be given up.
