# Spreading a tenant: small frozen ranges

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [spreading.md](../spreading.md) or rewrote there.

An artifact whose records move goes to the first shard, which also keeps a full share of the records. Tenants are never
