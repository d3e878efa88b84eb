# A wait for an erasure ignored its time limit

- **Found by** a tester (a model), with the script `wait_outlasts_timeout`.
- **How it showed.** With a majority down, `wait(timeout_s=2)` raised `Unavailable` after 61 s, and `efface erase --timeout
  3` exited with 3 after 21 s.
- **Cause.** The limit was looked at only between calls, and each call retried for all of `retry_s`.
- **Fix.** The calls of a wait end at its deadline, after at most a second more for each node, and it raises `TimeoutError`.
- **Test.** `test_a_wait_for_an_erasure_ends_on_time_while_no_node_can_answer` in `tests/client/test_failover.py`.
- **Cost.** None.
