# Freshness

**Problem.** Once an erasure is acknowledged, no later read may show it, on any node. A node cannot tell from its own state
that it has missed something. So either every read asks, or every erasure waits.

## Options

| Option | A read | An erasure |
| --- | --- | --- |
| none, as the floor | asks nobody | waits for nobody |
| **witnesses** | learns the highest announced position from a majority of the control nodes | announces its position to a majority |
| ledger | learns the head from a swap that fails, but passes through etcd's Raft | announces nothing |
| lease | asks nobody for 1 s after a witness round, renewed every 0.25 s | waits for every serving process, or for 1 s |

`python experiments/freshness/compare.py` patches each into real three-node clusters, and runs them side by side. All figures
are from one 32-core virtual machine that other work kept at a load of 60 to 80. Compare within a column; the tails of the calm
runs were the machine's, and are left out.

**In calm**: 200,000 chunks, one serving process a node, range of 2 and 3 runs. CPU is that of all processes, etcd and idle
upkeep included.

| Option | 300 searches/s: µs a search | p50 ms | 9,000 searches/s: µs a search | p50 ms |
| --- | --- | --- | --- | --- |
| none | 587-673 | 1.1 | 70-74 | 2.5-3.3 |
| **witnesses** | 756-757 | 1.2 | 79-84 | 5.5-8.6 |
| ledger | 4,196-4,346 | 5.0-5.9 | 197-206 | 16-19 |
| lease | 630-670 | 1.0-1.1 | 74-79 | 2.2-3.1 |

**Under faults**: one client searches and one erases, through a surviving node, for 6 s. The slowest call in ms, search / erasure.

| Fault, to a whole node | witnesses | ledger | lease |
| --- | --- | --- | --- |
| none | 18 / 59 | 37 / 41 | 11 / 33 |
| an etcd follower's is killed | 11 / 17 | 23 / 38 | 5 / 1,015 |
| an etcd follower's is frozen | 10 / 30 | 24 / 425 | 9 / 1,026 |
| the etcd leader's is killed | 11 / 633 | 579 / 570 | 5 / 1,751 |
| the etcd leader's is frozen | 14 / 631 | 543 / 1,094 | 6 / 2,123 |

**Leaks**: a node is frozen, an erasure is acknowledged, a search is sent to the frozen node, and it is thawed. Of 8 tries:

| none | witnesses | ledger | lease | lease, with a clock that stops during the freeze |
| --- | --- | --- | --- | --- |
| 8 | 0 | 0 | 0 | 8 |

SIGSTOP does not stop the monotonic clock, so the last case gives the lease a clock that does not count the frozen time, as on a
suspended virtual machine. No real machine was suspended. Witnesses and the ledger read no clock for safety.

## Why witnesses

The ledger is the simplest, but costs 2.5 times the CPU under load, and an election stops all search for over half a second.
The lease is the cheapest, and is wrong exactly when a machine is paused. It also holds every erasure for a second while any node
is away, and with a hundred nodes one usually is. Witnesses have no leader to lose, and a slow one is passed over after 12 ms
(at first 4; see [scale.md](scale.md#side-by-side)).

**What they cost.** The aims were under 5% of a search's CPU, and under 1 ms at p50. No one load meets both.

| Searches/s a process | Serving CPU in µs: none → witnesses | Added at p50 |
| --- | --- | --- |
| 100 | 269-312 → 390-397 | 0.1 ms |
| 3,000 | 60-63 → 66-72 | 3.1 to 5.3 ms |
| 8,000 (these two clusters alone, at a load of about 30) | 58-61 → 57-61, at most 2% in any run | 2.4 ms |

A busy process then ran about 500 rounds a second, however many searches shared them, and the witness's answer waited for
one of its [beats](search-path.md#a-longer-beat). Now it runs about 160, and a witness answers between beats. The gate's own test is about 1% of a search in a profile.

## Who answers as a witness

Every serving process answers for its node, and all of them keep what they hear on the node's shared board. Each writes its own
cell and reads the highest, so there is no lock, and an announcement to one is known to all.

- The node's own vote is a read of memory. With three control nodes a round is then one message.
- A single witness process would be one core that every round of the cluster passes through, and one more process to wake.
  The log process would be worse, as it waits for SQLite and etcd. Neither was built.
- The board outlives a serving process. A new board answers 0, which counts as no vote, until the node has written to etcd: the
  position of that write bounds all that it has forgotten.

The price was a convoy. A process that was serving a long batch could not answer, so its asker idled and gathered a long batch
of its own. Three processes at 21,000 searches/s stood at 60% of a core each, with p50 up to 500 ms. A batch now yields to the
loop every 24 requests, and the next round starts before it is served.

## Rounds in a large cluster

On 45 machines nearly every search had a round of its own, and each control node answered 14,000 calls a second.
`python experiments/freshness/compare.py crowds` gives five nodes with TLS the same 220 searches a second for each serving
process. Three runs, side by side:

| Option | Serving CPU a search, µs | p50, ms | p99, ms | p50 at 10 searches a second a process |
| --- | --- | --- | --- | --- |
| a round as soon as one is wanted | 764-839 | 1.8-2.1 | 7.2, 7.5, 21 | 1.7 |
| **spaced**, 8.4 ms apart as at 45 machines | 659-700 | 6.4-6.7 | 13, 13, 41 | 1.8 |
| spaced, and relayed through the node's first process | 557-592 | 10.6-11.2 | 20, 20, 36 | 2.0 |

The relay saves twice as much and would take two thirds of the witnesses' load away. But a search then waits in two queues,
45 machines had only 22 ms to spare at p99, and one stuck process would stop its node. Spacing only delays a round's start,
so the argument for freshness is as it was. Erasures and a quiet process do not wait for it. It stops growing at 20 ms,
which is 800 serving processes; beyond that the relay is the next step.

## While the control nodes change

A majority of the old set and a majority of the new need not meet, and a reader may not yet know of the change. So:

1. From the change on, announcements need a majority of both sets.
2. The change's own position is announced like that, and only then is the old set dropped, by a second log entry.
3. A reader that asks the old set so learns of the change. If catching up shows other control nodes than those it asked, it runs the
   round again.

Only one change is open at a time.

## When the log has forked

A position names one entry only while etcd never goes back. After a restore from a backup, a node that had been away
wrote its own entry 7 where the others had an erasure. The witnesses said 7, it had 7, and it served the record. The
scenario had passed only because its reads went to other nodes; 0.1.0 fails it with 8 seeds of 12.

| Option | Verdict |
| --- | --- |
| Ask the peers' logs before the first append of a boot | Not built. It misses a node that was cut off and never restarted. |
| Look for a fork more often | Not built. It narrows the gap, and not at all while the others' log processes are paused. |
| **Witnesses hold 24 bits of checksum below each position** | Chosen. A round fails unless every answer names an entry of our log. All 12 seeds pass. |

Messages and the board's cells are still one number, and each process reads one row of its archive for each new position.
