# The console called a revoked node verified

**Found by** a tester (a model), with `console_calls_revoked_node_verified.py`.

**How it showed.** An erasure's page said "Every copy is verified gone", though one node was never inspected.

**Cause.** Only the certificate listed revoked nodes.

**Fix.** An erasure's status names them in `revoked`, and the page says so.

**Test.** `test_a_node_that_was_not_inspected_is_not_called_verified`

**Cost.** None.
