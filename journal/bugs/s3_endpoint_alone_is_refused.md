# `AWS_ENDPOINT_URL_S3` alone was refused

Found by a tester (a model), by reading. It had no script.

**How it showed.** The manual offers either name of the endpoint, and a node with only this one asked for the other.

**Cause.** The required variables were checked before the endpoint was chosen.

**Fix.** The endpoint is chosen first.

**Tests.** `tests/snapshots/test_buckets.py`.

**Cost.** None.
