# `AsyncClient` gave up on a reply that was still arriving

**Found by** a tester (a model), with `async_client_fails_on_slow_link.py`.

**How it showed.** At 1.6 Mbit/s, a scan with vectors worked with `Client`, and raised `Unavailable` with `AsyncClient`.

**Cause.** The one limited a silence, and the other the whole reply.

**Fix.** Each part of a reply renews the limit.

**Test.** `test_the_async_client_waits_for_a_reply_that_is_still_arriving`

**Cost.** None.
