# How a client knows a node without TLS

## The problem

[Whoever took a stopped node's port got tokens](bugs/token_goes_to_whoever_listens.md). Plain HTTP with a bearer token had to keep working on
loopback, and so had each `client.toml`, a proxy, and a client with only a URL and a token.

| Option | Why not, or why |
| --- | --- |
| TLS by default, or beside plain HTTP | The first breaks released programs. With the second, existing clients have no certificate to check. |
| A Unix socket in the cluster's folder | A URL does not name it. |
| Ask the kernel which user listens | The unit file runs nodes as `efface`, and no existing client knows which user to expect. |
| Sign each request, and never send the token | The stranger still gets the records, and can answer that an erasure is complete. |
| The node proves that it knows the token's hash | Chosen. Both ends have that already, and the client has never sent it. |

## What the first draft missed

- **The stranger can pass the challenge on** to a living node, just as a proxy does. So the proof covers the address that the client has
  reached, and no node vouches for the address of another node, present or former. A stranger on a stopped *proxy's* port still passes.
- **A stranger can answer 401.** No node can prove anything for a wrong token, so that answer has to be believed at some point. The client
  believes it once it has tried every node, if [more refuse the token than know it](bugs/revoked_token_looks_like_outage.md).
- **`token recover` sent the new token's hash in the clear,** to any listener. It now knows nodes by the recovery key's public half, which
  is in no file that another user can read. A token that an earlier release recovered through a proxy has its hash in that proxy's log.
- **A proxy may close each connection after one reply.** The client then dials again and asks nothing. A stopping node closes too, and is about
  to free its port, so the proof says whether the address is the node's own.
- **Earlier releases give no proof,** and the benchmark and the makers of upgrade samples run against them. To accept their 404 would let any
  stranger in. It is accepted only if `/proc/net/tcp` shows that the client's own user holds the other end, who could read the token anyway.
  0.4.0 dropped that exception, since its client is not meant for those nodes.
