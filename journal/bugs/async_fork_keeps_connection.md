# A forked child kept an `AsyncClient`'s connections open

**Found by** a tester (a model), with `async_fork_keeps_connection.py`.

**How it showed.** A program forked an idle child, and gave up a change of a setting at a paused node. The node woke, and
carried the change out over a newer acknowledged one.

**Cause.** [The earlier fix](forked_client_replays_writes.md) kept only the blocking client's sockets from children. While a child
has a copy, closing a socket resets nothing.

**Fix.** Every connection on an event loop, pooled or a stream, is opened by `client/dialling.py`, which makes the socket and
registers it before it connects. Registering in `connection_made` would have missed a fork during the TCP or TLS handshake.

**Test.** `test_a_child_does_not_keep_open_what_an_async_client_has_given_up`.

**Cost.** None.
