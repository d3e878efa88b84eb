# The Python client

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [client.md](../client.md) or rewrote there.

was fetched after a tenant's eighth call, and now comes with a reply.
