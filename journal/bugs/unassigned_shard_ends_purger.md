# A purger died when OpenSearch had just started

Found by one run of `tests/outside/test_storms.py`.

**How it showed.** After the server's restart the purger ended with a `ValueError`, and an erasure never completed.

**Cause.** The server listed a shard that it had yet to assign, with no copy.

**Fix.** That is a `StoreError`, so the purger tries again. To skip the shard would attest rows that nobody has read.

**Test.** `test_a_shard_with_no_copy_is_an_error_that_the_purger_outlasts`.

**Cost.** None.
