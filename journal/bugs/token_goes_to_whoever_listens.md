# The client gave its token to whatever listened on a node's port

**Found by.** A tester (a model). It is B40, and has no script.

**How it showed.** TLS is off on loopback. A web server on a stopped node's port got the admin token with the first call, and would have
got a write's records too. The probes of `/readyz`, the benchmark and `efface up` sent the token as well.

**Cause.** Without TLS, nothing told a node from any other listener.

**Fix.** A plain connection on loopback is used only after [its other end has proved itself](../node-proofs.md). That happens in
`client/dialling.py`, which both clients, their streams, the benchmark and `efface up` use.

**Tests.** `tests/client/test_strangers.py`, on real nodes.

**Cost.** One more round trip for each new connection on loopback. A wrong token gets its 401 once every node has been tried, and 503 from
a cluster with no majority. A proxy is refused on a port that a node has had. A client needs upgraded nodes if another user runs them.

**Left.** A proxy makes its own connections to the nodes, and the client cannot see when their other end changes. Browsers and other
programs ask for no proof either. Only TLS on loopback protects those, and as a default it would break every program that follows the released manual.
