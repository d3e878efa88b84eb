# An empty `prefix` in a URL got 200

- **Found by** a tester (a model), with the script `empty_prefix_accepted`.
- **How it showed.** `GET .../suggest?prefix=` gave the commonest phrases, though an empty parameter must be refused.
- **Cause.** That was left to the type of each field, and a prefix may be empty in a body.
- **Fix.** The router refuses every empty parameter but `cursor`.
- **Test.** `test_an_empty_prefix_in_a_url_is_refused` in `tests/http/test_connection.py`.
- **Cost.** To ask for the commonest phrases, leave `prefix` out.
