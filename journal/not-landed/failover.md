# Silent machines

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [failover.md](../failover.md) or rewrote there.

## The long waits, and separate machines

A primary counted a member's silence in the loop that also probed for spares, and each probe of a silent node took 0.4 s. So with
one member gone, the eight ticks that find the next took 5.2 s and not 2. With the first 2.5 s that makes 7.7. We found it by
reading, and `tests/simulation/availability/test_slow_members.py` holds the limit. The count now has its own loop.

`experiments/benchmarks/failover.py --cluster` then ran on machines of 3 cores, with TLS and real power loss, beside 3,500 searches, 600 chunk
writes and 10 erasures a second from `sick_node.py`. That load moves to the survivors. The hub was always among the victims.
The figures are the longest wait in each strike, in seconds.

| | Strikes | Search | Erasure | Write, two replicas left | Write, one left |
| --- | --- | --- | --- | --- | --- |
| 3 of 7 | 3 kills, 2 freezes, 2 cuts, 1 loss of the disks | 0.09 to 0.18; **1.06, 1.71** | 0.69 to 1.03 | 2.5 to 3.1 | 10.6 to 13.8 |
| 4 of 9 | one of each | 0.11 to 0.16; **1.59** | 0.87 to 1.26 | 2.7 to 3.0 | 9.3 to 11.7 |

In the three bold strikes, searches were refused with 429 for some seconds. Two were the first kill that the client had seen, and the
next kill passed. The survivors' serving processes then used 55 to 73% of a core, against 25% before, and their cores were 10 to
40% idle. New TLS connections may be the cause; we did not prove it. By the stricter measure, the end of the last probe over
250 ms, 4 of the 8 strikes on seven nodes met all three limits.

With 6,000 searches and 2,000 chunk writes a second, the four survivors of seven were overloaded. Writes still waited under 5 s and
erasures under 1.5 s, but searches up to 1.9 s. The lone 429 with no fault was not traced; the queue that gave it has since been replaced.
