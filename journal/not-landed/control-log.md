# One log for everything

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [control-log.md](../control-log.md) or rewrote there.

## How far apart

`python benchmarks/blocked.py --people 2000` with the gap fixed: 133 erasures a second for 15 s, three nodes of one store and
one serving process on four cores of a busy machine, three runs each in turn. CPU-seconds include what is spent when idle.

| Gap, ms | Entries | etcd, CPU-s | Log process | All processes | `blocked` p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 1,630 to 1,890 | 9.8 to 11.9 | 10.8 to 12.9 | 34 to 39 | 21 to 22 | 46, 54, 381 |
| 25 | 625 | 4.3 to 6.0 | 4.7 to 5.9 | 18 to 23 | 25 to 27 | 40 to 43 |
| **50** | 330 | 3.0 to 3.9 | 3.0 to 3.5 | 14 to 16 | 39 to 45 | 64 to 76 |
| 75 | 230 | 2.5 to 3.4 | 2.5 to 3.2 | 12 to 16 | 55 to 57 | 94 to 99 |

Past 50 ms there is little left to save, and no margin. A fixed 50 would break the limit wherever an entry takes over 50 ms to
reach the witnesses and the bundle, so the gap is 75 ms less the slowest recent entry, between 25 and 50.

An acknowledgement also waited up to 50 ms to hear what its target matched, and began that wait after the one for the log. With a
busy store the two added up, so it now ends 70 ms after the request. With `--writers 1`, which wrote 8,500 chunks a second to one
tenant and kept the stores 40% busy, p99 was 73 ms against 68 without, in one run each. The 920 ms that was once seen did not recur.

## Settled once

Each erasure told three witnesses of its entry and asked for the bundle, by two hops: five calls, though six or seven erasures share
an entry. Sharing those calls within a serving process would gain little, since a dozen processes share the seven. So the hub does
both once, and its reply says so. It is only a short cut. After 60 ms, or if the caller's log has another entry at that position, the
caller does both itself, as before. And the log process now answers its followers from memory, with no task or timer for each.

A message costs a process that was asleep over 100 µs, whatever it says, because its caches are cold. Two ways to wake fewer were
worked out and not built. A store could sleep through entries that erase none of its tenants, which is about half; but every call
carries its sender's position, and catching up for one costs three messages where sleeping saved two. Pushing entries in place of the
long poll would save about 5 CPU-seconds a burst, and needs a second kind of message in the network and its simulation.
