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

A lone erasure never waits, and [a later entry](log-entries.md) has the present rule for a burst. This
knowingly gives up "p99 under 20 ms" *during* a burst for about a core; the run's own limit is 100 ms.

Nodes forward proposals to the first control node, so that they do not race for the tip. At first each node forwarded
one batch at a time; with the gap, a proposal could then have waited two gaps, so now each is forwarded at once.

## Also decided here

- **Status lives in its own process.** Completing 8,000 erasures at one entry hashes 8,000 leaves. In the log process
  that would delay the next tombstone, and so every search.
- **The ledger commits only with a checkpoint.** It is one long SQLite transaction; after a crash the log replays the
  rest. Nothing about status has its own recovery code.
- **Corrupt databases are deleted, not repaired.** SQLite's checksum VFS finds the page, and peers have the log.
