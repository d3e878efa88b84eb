# One log for everything

## The problem

The gate needs the erasures. The first sketch kept them in a log and put the shard map, members and status marks in
separate etcd keys. Working through a partition on paper showed a leak that no erasure log alone can stop:

1. Replica X is cut off from its primary, and is dropped from the in-sync set.
2. A write adds subject *b* to record *r*, and is acknowledged without X.
3. *b* is erased. X hears the tombstone, finds no record of *b*, and goes on serving *r*.

X has to learn that it was dropped no later than it learns of the erasure. Completion has the same shape: it must see the
receipts and the set of custodians at one instant.

## Options

| Option | Why not, or why |
| --- | --- |
| Separate keys, and a second freshness number for the shard map | Two orders to reason about, and completion needs a transaction over one key for each shard. etcd allows 128 operations, and its reads cannot be trusted after a pause. |
| Leases on replicas | Safe only while clocks tick. |
| **One log of commands, and a deterministic state machine in every process** | Leaving and erasing are ordered for free. Completion is not even a command: it happens at the entry that brings the last receipt. etcd shrinks to one compare-and-swap, which is also all that the simulation has to fake. |

The price is that every process applies every entry, and that commands must be harmless when late or doubled.

## What an entry costs

Three nodes on one busy 32-core machine, 133 single-target erasures a second, CPU over the calm level:

| | log | etcd | steward | stores | total | request to `blocked`, p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| An entry whenever something waits (4 stores a node) | 0.62 | 0.90 | 0.16 | 0.67 | 2.35 cores | 16 / 54 ms |
| Entries at least 25 ms apart during a burst (8 stores a node) | 0.30 | 0.30 | 0.08 | 0.60 | 1.28 cores | 26 / 49 ms |

Wrong guess: that batching would come by itself, since proposals queue while an append is in flight. An append takes
about 5 ms and the erasures were 7.5 ms apart, so nearly each had its own entry, at 18 ms of CPU across the cluster.

A burst is 16 erasure calls within a quarter of a second at the node that appends. A lone erasure never waits. This
knowingly gives up "p99 under 20 ms" *during* a burst for about a core; the run's own limit is 100 ms.

Nodes forward proposals to the first control node, so that they do not race for the tip. At first each node forwarded
one batch at a time; with the gap, a proposal could then have waited two gaps, so now each is forwarded at once.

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

## Also decided here

- **Status lives in its own process.** Completing 8,000 erasures at one entry hashes 8,000 leaves. In the log process
  that would delay the next tombstone, and so every search.
- **The ledger commits only with a checkpoint.** It is one long SQLite transaction; after a crash the log replays the
  rest. Nothing about status has its own recovery code.
- **Corrupt databases are deleted, not repaired.** SQLite's checksum VFS finds the page, and peers have the log.
