# One slow erasure made searches dearer for a second

**Found by.** Reading, after a full-size profile showed that searches cost more while erasures arrived.

**How it showed.** The serving processes took more CPU before any purge had begun.

**Cause.** An erasure of over 70 ms cut the batch interval from 10 to 6 ms. That saved the next erasure 2 ms on average, and cost searches up to an eighth more.

**Fix.** The rule is gone, and a connection that only erases is read between batches. See [batch-interval.md](../batch-interval.md).

**Test.** `test_a_connection_that_erases_is_heard_between_batches_until_it_searches` in `tests/http/test_pacing.py`.
