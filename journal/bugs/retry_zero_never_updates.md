# With `--retry 0`, no stored record could be written again

- **Found by** a tester (a model), with the script `retry_zero_never_updates`.
- **How it showed.** Every import of a changed record into a healthy cluster exited with 3.
- **Cause.** A new client is fenced once for each update, and that second try counted against `retry_s`.
- **Fix.** A batch gets three rounds with a fresh `seen` whatever `retry_s` is.
- **Test.** `test_an_update_needs_no_time_for_retries` in `tests/client/test_lost_replies.py`.
- **Cost.** None.
