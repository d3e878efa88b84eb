# A lone writer was told that its write may have been replaced

- **Found by** a tester (a model), with the script `lost_reply_alone`.
- **How it showed.** After one lost reply, the client raised `Unavailable` for a record that held other content than its
  first (also the script `reimport_false_replaced`), and for a request for a build whose parent was edited.
- **Cause.** Two calls with the token `""` and the same item had the same mark. And the repeated request would have queued
  a rebuild, so it did not count as a repeat.
- **Fix.** The client sends a random token of no tenant in place of `""`. A repeat of the last post of an artifact is let
  through.
- **Test.** `test_a_new_client_may_send_an_items_first_content_again` and the test after it in
  `tests/client/test_lost_replies.py`.
- **Cost.** None.
