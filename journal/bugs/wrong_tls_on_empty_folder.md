# A wrong `tls` on an empty folder was not named

**Found by.** A tester (a model), by hand.

**How it showed.** The node ran on, and its peers only seemed unreachable.

**Cause.** A node learns the fixed settings from the log, which such a node cannot reach.

**Fix.** Until the log has told it, a node calls the founders that do not answer once more, under the other setting. If most
founders prove themselves that way, it stops and names the setting. One peer's word is not enough, or the node with the
typing error would stop the others.

**Test.** `tests/node/test_tls_check.py`.

**Cost.** A few calls in a node's first seconds. Two founders that disagree cannot tell who is right, and neither stops.
