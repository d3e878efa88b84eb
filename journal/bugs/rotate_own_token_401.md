# `token rotate` ended in a false 401

- **Found by** a tester (a model), with the script `rotate_own_token_401`.
- **How it showed.** With the bundle away, rotating the token in use exited with 1 and "send a valid token". The revocation
  was in force, but a restore could undo it.
- **Cause.** The revocation was repeated with the token that it had just revoked.
- **Fix.** It is sent with the new token, and if it cannot be confirmed the command says how to finish. For any call, a 401
  after a try that may have taken effect is `Unavailable`.
- **Test.** `tests/cli/test_rotation_without_bundle.py`, and
  `test_a_token_that_has_revoked_itself_is_not_told_that_nothing_changed` in `tests/client/test_lost_replies.py`.
- **Cost.** None.
