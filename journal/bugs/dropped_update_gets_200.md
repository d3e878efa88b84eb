# An update that was dropped got 200

**Found by** a reviewer (a model), after four test scripts had passed while testing nothing.

**How it showed.** An update or a deletion over plain HTTP with no `seen` got 200 and changed nothing. Only its own
result said `unordered`, so a caller that checks the HTTP status lost its deletions.

**Cause.** Every batch got 200, and nothing at the top of the reply told of a refused item.

**Fix.** A call that `unordered` leaves with nothing stored gets 409. Every reply to a write has `errors`. A dry run keeps
its 200, since its results are what it is for. So does a call with an `unavailable` item, which may have been stored.

**Test.** `test_a_reply_flags_any_item_that_was_not_stored_and_is_an_error_if_none_was`.

**Cost.** One more pass over a reply's results.
