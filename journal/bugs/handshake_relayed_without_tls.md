# With TLS off, another local user could relay the nodes' handshake

Found by a tester (a model). It is K47, and had no script.

**How it showed.** A listener took a node's port before the node started, accepted a peer's connection, gave the port up, and
passed both greetings on once the node listened. It then read the calls.

**Cause.** The greetings proved who was at each end, and not that nobody stood between.

| Option | Why not, or why |
| --- | --- |
| TLS between nodes always | Every search on one machine would pay for it. |
| Sign both ends' addresses | It refuses an operator's own proxy or address translation. |
| The listener signs for how long it has held its ports | Chosen. Nobody else can accept on a port that a node holds. |

**Fix.** Without TLS, a caller dials again if the listener has held its port for less time than has passed since the dial. It
compares two spans, so no clocks need agree. A first draft also checked the user of a Unix socket, which `wire.Framed` did already.

**Test.** `test_whoever_held_a_port_before_its_node_started_cannot_relay_the_handshake`.

**Cost.** A second handshake for a connection that is made in a listener's first moments.

**What is left.** A client with an `http://` URL cannot tell who listens, and gives its token to whoever has taken a stopped node's
public port. Only `tls=true` ends that.
