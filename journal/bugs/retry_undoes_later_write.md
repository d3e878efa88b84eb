# The client's retry undid a later write

- **Found by** a tester (a model), with the script `retry_undoes_later_write`.
- **How it showed.** A write was stored and its reply lost. Another client read it and took a card number out. The retry
  put the number back.
- **Cause.** A fenced item always went again with the newer `seen`. The transport also sent a request again unseen when a
  kept connection broke. A change of settings was repeated blindly too.
- **Fix.** After a try whose fate is unknown the client keeps its token, and raises `Unavailable` if the item may have been
  stored and replaced: [the design](../writes-land-once.md). Only the session repeats a call. `put_settings` looks before it
  repeats, and stops if somebody has set another value.
  A tester then set the earlier value back (`settings_retry_undoes_revert`), so it also looks in the audit trail, as far back
  as a minute before the call.
- **Test.** `tests/client/test_lost_replies.py`.
- **Cost.** In the design, and one more call for `put_settings`.
