# An erasure that got 413 was not in the audit trail

- **Found by** a tester (a model), with the script `audit_misses_413`.
- **How it showed.** An erasure with a body of over 64 MiB was refused, and the trail had no line for it.
- **Cause.** That refusal is made before the request becomes a call, and did not pass the place where refusals are noted.
- **Fix.** It passes there.
- **Test.** `test_an_erasure_that_is_too_large_to_read_is_in_the_audit_trail` in `tests/http/test_connection.py`.
- **Cost.** None.
