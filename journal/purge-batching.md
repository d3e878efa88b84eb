# Purging in batches

## The problem

A purge has a fixed cost for each tenant that it touches: syncs, a sweep of the index, and a verification that reads every
slot table. A burst touches nearly every tenant in any few seconds, so each pass pays nearly all of that again.

## The rule

A pass starts when erasures pause for half a second, or when one has waited `purge_interval_s`. So a lone erasure completes
in about a second whatever the setting, and the setting matters only in a burst. The default went from 30 s to 120 s, so
that a burst of a minute is one pass.

Rebuilds wait while their process purges, unless they are few ([rebuild-holds.md](rebuild-holds.md)). Before that, the two ran together and rebuilding took about half of a store's
samples. With both changes and twice the store processes, the last certificate came 11 s after the burst in place of 24 s (2
million chunks, one run each, a busy machine), and the last summary no later.

## Every 3 s against one pass

`efface bench --scale 0.25 --rate 40000 --burst-s 30 --set purge_interval_s=P`, alternating, three runs each. One of each
timed out. **All were overloaded before the burst began, and none is valid,** so they say nothing of search latency. That
machine served under 4,000 searches a CPU-second with no erasures, and the cause was not found.

| | 3 s | 120 s |
| --- | --- | --- |
| Searches a CPU-second in the burst, over the calm figure | 2,136 / 3,956; 2,102 / 3,868 | 2,717 / 3,602; 2,637 / 3,323 |
| Last certificate after the burst | 3 s; 3 s | 8 s; 8 s |
| Bytes written for each byte erased | 1.34 | 1.14 |
| Write p99 | 372 ms; 395 ms | 434 ms; 927 ms |

Later, on a machine of the same kind, this data and rate gave 7,700 with no erasures, and valid runs before and after
pacing. At half that efficiency, 40,000 searches need over 10 of the 12 serving processes' cores, which explains the
overload. Why that machine was so slow is still not known.

## Pacing

The one pass made write p99 1.3 s, and most runs on a slower machine broke the limit on search p99. `benchmarks/timeline.py`
showed why, in a run of 0.1.0 at 60,000 searches a second:

| | Search p99, ms | Stores, cores | Share of the time that a server waited for a CPU |
| --- | --- | --- | --- |
| While erasures arrive | 11 | 1.1 | under 2% |
| The purge, on average | 81 | 6.9 | 4% |
| Its seconds 16 and 17 | 189, 146 | 14.3, 14.2 | 17%, 15% |

Most of the purge waits for the disk. Near its end, which is when they verify, all 24 store processes wanted a core at once.
Servers that are two thirds busy fall behind if they lose a sixth of their time, and the generator lost a fifth. The
machine still had five idle cores on average in those seconds. No event loop was blocked on the disk for as much as 2% of
the time, so the earlier guess, an fsync in the log process, was not this cause.

| Option | |
| --- | --- |
| A lower priority for stores | Not built: the same process applies tombstones, which searches wait for, and priority does nothing for the disk |
| A few shards at a time | Not built: a purging store is still saturated, and one stuck shard takes a place from the others |
| **Rests between spells of work, as long as the servers' load asks for** | `base/pace.py`. It wraps a coroutine, so the purge and the verification know nothing of it |

The allowance is the node's, so one large shard that is purged alone keeps a whole core. Its floor bounds the delay at
eight times. Rebuilds wait while they would take a short allowance from any purge of the node.

| One run each | Worst search p99, ms | Write p99, ms | Last certificate after the burst, s |
| --- | --- | --- | --- |
| 4 million chunks, 60,000/s | 127 → 21 | 1,380 → 133 | 22 → 34 |
| 1 million, 40,000/s | 10 → 11 | 420 → 110 | 5 → 6 |
| 1 million, hybrid, 25,000/s | 11 → 11 | 541 → 92 | 5 → 6 |

It is not a full cure: one of six later runs had a window of 52 ms, and write p99 at 384 dimensions is still over a second
([baseline.md](baseline.md)). The pace counts CPU, and not the bytes that a purge makes the disk write.

The purge's own profile is flat. A third is in Linux, 13% in `fdatasync`, and handing steps to threads is about a fifth of
its Python.
