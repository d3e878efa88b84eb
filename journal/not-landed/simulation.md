# The simulation

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [simulation.md](../simulation.md) or rewrote there.

- **Slowness is modelled where it hurts.** A slow disk serves one sync at a time, and one that is made on an event loop, as SQLite's are, holds
  that process up. A lost packet delays the messages behind it, as in TCP. The stand-in for etcd has no leader, so only a node's own way to it is slowed.

| after the engine, lineage and replication were rebuilt | 8.4 CPU-seconds a schedule at a load average of 25 to 70. 4 failures in 2,399 schedules over four commits, from three bugs. Reading the code around each found one more of its kind |

on a full disk, the HTTP layer, threads that really run side by side, and `efface restore`. Random schedules restore only the newest
snapshot and give up no shard; only scenarios do either.
