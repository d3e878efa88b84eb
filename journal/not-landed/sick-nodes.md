# A node that half works

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [sick-nodes.md](../sick-nodes.md) or rewrote there.

Slow disks and links are in slow-members.md.
