# Revoking a wrong id was reported as done

- **Found by** a tester (a model), with the script `revoke_false_success`.
- **How it showed.** With one node silent, `efface token revoke` of a mistyped id said that it had revoked the token, which
  went on working.
- **Cause.** After a try with no answer, the client took a 404 to any DELETE for success.
- **Fix.** A 404 is success only if the client saw the thing before it tried. That is needed for snapshots, and for the
  tokens of an admin of one tenant; to others a node confirms a repeated revocation itself.
- **Test.** `test_a_revocation_is_confirmed_only_if_the_token_was_there` and its neighbour in
  `tests/client/test_lost_replies.py`. They replace `test_a_delete_whose_reply_was_lost_succeeds`, which demanded the bug.
- **Cost.** One or two more calls for each deletion.
