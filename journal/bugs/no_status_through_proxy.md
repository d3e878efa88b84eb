# A node that had started with no majority gave no status through a proxy

**Found by.** A tester (a model), in [node proofs](../node-proofs.md). No release had it.

**How it showed.** Three nodes were killed and one was started. Through nginx or HAProxy on loopback, the client's `cluster()` and `recover()`
got "this node is starting". Plain HTTP through the same proxy worked.

**Cause.** A node vouches only for an address that is no other node's. Until its start is logged it may have missed a join, so it vouched for none.

**Fix.** Such a node adds the joins in the recovery bundle to the members in its own log. It already reads the bundle to judge the token of those calls.
Its own log alone would have let a stranger on a newer node's port pass for a proxy.

**Tests.** `tests/simulation/access/test_node_proofs.py`.

**Cost.** One look at the bundle for each new connection through a proxy, until the node's start is logged.
