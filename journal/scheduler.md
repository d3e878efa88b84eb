# One scheduler for background work

## The problem

`base/pace.py` gave a node's background work `stores` × (1 − *b*)² cores, where *b* is how busy its serving processes are. Three things were wrong.

- **It counted processes.** Three nodes with eight stores each, on seven cores, were allowed 24. Search p99 was 1.4 s during their purge.
- **It counted no bytes.** At full size a purge wrote 6 GB in 20 s, in 400,000 requests. The median append to etcd rose from 5 to about 25 ms.
- **All work was equal.** A sweep in one process took as much of the allowance as a purge in another, and a class with twenty tasks had twenty times the
  turns of a class with one. Large writes had a second line of their own, in a subclass.

## What was built

- **Cores.** The allowance starts from three quarters of the node's part of its machine, and never from less than one core. On the reference machine that is 8.0 cores, as before.
- **The disk.** Each thread call of background work is charged for the time that it waits. The sum of those waits in a second is the mean number of its calls in the disk.
  The node may have 2 there when idle, and 0.5 under full load. So no rate has to be known: a slow disk gets fewer bytes by itself.
  A wait counts only as far as the call's bytes would explain it at 16 MB/s, so small syncs still run side by side, and no purge falls below 8 MB/s for this cap.
  `getrusage` gives the bytes of the thread, so callers declare nothing, and reads from the page cache are free.
- **Classes.** Large requests (writes, previews, and the hiding of a very large person), purges, rebuilds and maintenance have the weights 8, 4, 3 and 1. They share the loop by the CPU that each has had, and a process claims
  the node's allowance with the weight of its highest class. Small writes stay outside, and all four give way to them. Large requests never rest.

## Measurements

`experiments/disk_flood.py`: eight processes overwrite 256 scattered places of 7 KB and sync, while a ninth appends 512 bytes and syncs.
The serving processes are taken to be 40% busy. The disk was shared with other work. Three rounds, taking turns:

| | The append's p50, ms | Its p95 | Thousand places a second |
| --- | --- | --- | --- |
| No overwriting | 0.6; 0.6; 0.7 | 1.0; 1.8; 3.3 | |
| Side by side, as in 0.3.0 | 6.7; 5.6; 6.5 | 13.9; 14.4; 12.5 | 47; 44; 44 |
| In turns (`base/disk_turns.py`) | 0.8; 1.0; 1.0 | 3.8; 3.7; 4.3 | 28; 28; 26 |
| The cap | 0.6; 0.8; 0.8 | 5.1; 6.6; 6.1 | 24; 24; 24 |
| **Both** | 0.7; 0.8; 0.5 | 4.2; 4.4; 3.3 | 18; 16; 17 |

So for overwriting, the cap adds little to the turns, and costs a third of their rate. It stays because it covers all that takes no turn: verification,
compaction, audits and snapshots. The turns stay for the tail, since the cap bounds only a mean.
The gains from counting cores and from the classes were not timed on real nodes. `tests/control/test_pace.py` pins them on a virtual clock.

## Options that were not built

| Option | Why not |
| --- | --- |
| A fixed number of bytes a second | Disks differ a hundredfold, and an option is no default |
| A rate that follows the coordinator's probe of the disk | It has two samples a second, and cannot tell our flood from a neighbour's. A restore would crawl on a disk that clients keep busy |
| `sync_file_range` after each half megabyte | It reports a failed write once, to its caller, and the `fdatasync` that a client's write waits for could then succeed |
| Steps that declare their cost in microseconds | The scheduler measures each step already. The 94 constants for the sizes of steps are still with their callers |

## What is outside the cap

Embedding, training an index that searches need, and the coordinator's work on snapshots. So are the bytes that background work appends from the event loop, as rebuilds and restores do; only their CPU counts. A copy has its own turns across its two nodes (`shard/replication/crowding.py`), which now go by
the same cores and the same spare share.
