# Purging in batches

## The problem

A purge has a fixed cost for each tenant that it touches: syncs, a sweep of the index, and a verification that reads every
slot table. A burst touches nearly every tenant in any few seconds, so each pass pays nearly all of that again.

## The rule

A pass starts when erasures pause for half a second, or when one has waited `purge_interval_s`. So a lone erasure completes
in about a second whatever the setting, and the setting matters only in a burst. The default went from 30 s to 120 s, so
that a burst of a minute is one pass.

For a time rebuilds also waited for the purge. They no longer do, for the bystanders' sake ([rebuild-holds.md](rebuild-holds.md)),
and so they share its allowance and delay the certificates. When that wait came in, rebuilding had taken about half of a store's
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
| **Rests between spells of 3 ms, as long as the servers' load asks for** | `base/pace.py`. It wraps a coroutine, so the purge and the verification know nothing of it |

The allowance is the node's, so one large shard that is purged alone keeps a whole core. Its floor bounds the delay at
eight times.

| One run each | Worst search p99, ms | Write p99, ms | Last certificate after the burst, s |
| --- | --- | --- | --- |
| 4 million chunks, 60,000/s | 127 → 21 | 1,380 → 133 | 22 → 34 |
| 1 million, 40,000/s | 10 → 11 | 420 → 110 | 5 → 6 |
| 1 million, hybrid, 25,000/s | 11 → 11 | 541 → 92 | 5 → 6 |

It is not a full cure: one of six later runs had a window of 52 ms, and write p99 at 384 dimensions is still over a second
([baseline.md](baseline.md)). The pace counts CPU, and not the bytes that a purge makes the disk write.

## One cap

The pace first left out index building, embedding, copies and the steward, and it measured the whole process's CPU. So a store's
writes were charged to its purge, and a thread's long step was paid for with one rest of 0.1 s. Adding index building to that would
have starved it just when writes made it due. Work is now charged for its own steps and for the threads and tasks that it starts.
A rest is still 0.1 s at most, since the work may hold a lock, but the debt stays, and new work waits for it, for up to 2 s.

The receiver of a copy is charged and never rests, because writes share its stream. A range that is moving takes no writes, and a
member that is being levelled may hold writes up, so neither is paced.

## What the purge costs

From profiles of a quarter of the reference burst, with 24 stores on four shared cores. CPU-seconds varied by a third with the
machine's load, so only the large changes mean much.

| | Before | After | |
| --- | --- | --- | --- |
| All stubs | 5.2 | 4.6 to 4.7 | Records' go over their slots as a column, and take 1.3 to 1.6. Summaries' grew dearer meanwhile |
| Hand-overs to threads to shred | 6,600 | 1,500 | One for several small files, and no sync for a step with nothing to write |
| Hiding 6,000 times | 6.0 | 3.7 to 4.5 | Up to 32 rows go one by one |
| Counting them | 2.5 | 1.4 to 1.8 | At once, while the caches are warm; since then, from what the hiding found |
| The log process during the purge | 1.5 | 0.5 to 0.6 | It indexes the reached ids in the table's order |

The wrong guess was that columns make everything cheap. Moving the catalog from C to numpy doubled the cost of hiding one person,
from 3.2 to 6.0: an erasure finds the caches cold, and there each of a hundred small calls takes 5 to 10 µs.

Writing in place had a fault that the simulation found. Forgetting a person rewrote a stub that had a frame, and left the frame for
the next purge; a verification that came first took it for a leftover. Only stubs with no frame now forget in place.

## Cold pages

At full size (2 million chunks of 384 dimensions, on a machine too loaded for its latencies to count) the stores spent 50 CPU-seconds
in the kernel, overwriting slots. No smaller run showed it, because their files were still in the page cache. Part of a page that is
not cached must be read before it is written, so each record waited for the disk by itself.

| Overwriting one record's slot | CPU, µs | Wall, µs |
| --- | --- | --- |
| Cached | 4 to 5 | |
| Cold | 132 to 172 | 500 to 850 |
| Cold, with all of the step's pages asked for first (`POSIX_FADV_WILLNEED`) | 22 | 46 to 51 |

Writing through a mapping was no better. Asking costs a cached record about 1 µs. A cold purge of 5,000 records
(`benchmarks/start.py FOLDER erase --cold`) went from 2.6 to 4.2 s to 0.9 s, and from 1.1 to 1.4 CPU-seconds to 0.6.

That run took 335 CPU-seconds over the calm rate, against a target of 60. Besides the cold pages: rebuilds 110, the serving processes
29, hiding and counting 25, the log 25, the steward 20, stubs 14, etcd 13, checking slot tables 13 (since made cheaper), syncs 10,
training 9 and forgetting 7. What is left is mostly a fixed cost for each erasure on each replica, or for each slice in each round,
so the next gain is in handling several tenants' rows in one call.
