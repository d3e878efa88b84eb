# Lineage in 12 bytes a chunk

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [lineage-encoding.md](../lineage-encoding.md) or rewrote there.

links a record, or 2 a chunk. (The second level has since ceased to be flattened: lineage-depth.md.)
Summaries are scattered at random, the worst case, unless they are said to be runs.
