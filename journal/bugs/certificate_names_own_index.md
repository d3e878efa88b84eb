# A certificate kept the name of a store's own index

**How it showed.** Read in the code, after other indexes had been changed to go by their uuids. If a follower, a scroll or deleted terms
remained in an OpenSearch store's own index, the certificate gave that index's name, which may be a person's. And a uuid went through
the mask for names, so three digits in a row became `#`, and the operator could not find the index.

**Cause.** A copy had a name and a number, and a uuid was sent as a name.

**Fix.** `OtherCopy` has a `uuid`, which the certificate gives whole in place of the name. The purger prints both.

**Tests.** `tests/proof/test_outside.py`, `tests/outside/test_opensearch_copies.py`.
