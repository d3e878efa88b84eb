# One full-size shard

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [big-shard.md](../big-shard.md) or rewrote there.

be one more copy to purge and verify. index-frames.md has what was done in its place.
