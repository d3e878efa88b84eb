# A write that a lost write had fenced was stored twice

- **Found by** a tester (a model), with the script `fenced_by_lost_write`.
- **How it showed.** A first try was held in a proxy. The second was fenced by a write that was not yet committed, so the
  client took a new `seen`. A failover lost that write, the first try landed and was replaced, and the third was stored over
  that.
- **Cause.** A call that was fenced whole did not wait for a commit, so its verdict could be taken back.
- **Fix.** Every reply waits for the commit.
- **Test.** `test_a_try_that_was_called_fenced_stays_fenced_though_the_primary_fails` in
  `tests/simulation/writes/test_late_writes.py`.
- **Cost.** A fenced try waits for the writes of others that are under way.
