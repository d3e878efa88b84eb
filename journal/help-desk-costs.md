# The help desk: group commit, and searches that stay gathered

At full size the help-desk workload made [356 searches a CPU-second](where-the-time-goes.md), where 550 are wanted. Of its 760 CPU-s, writes took
343, searches 243 and the burst 127. Their rooflines are about 80, 40 and 15. [Small cuts](write-cuts.md) had left a flat profile.

**Method.** `experiments/benchmarks/help_desk.py` gives a few processes the rates that each gets at full size: 37 writes a second for a shard, and 1,000
searches for a node. It ran on four cores of a virtual machine whose load was 25 to 50, with 10,000 to 100,000 chunks. Writes are compared between two
clusters that ran at the same time. One run was at [full size](#at-full-size).

## Writes

One update runs 55,000 bytecodes in 2,300 calls, on three stores and a serving process. That is about 130 ns each, with what they call. Half is
the primary's. So only sharing the work among writes could give much.

| Tried, ms a write in the stores | Without | With |
| --- | --- | --- |
| Three shards in one store process, for warm caches | 10.5, 10.6 | 9.4, 9.0, and a p99 of 338 to 748 ms on the full cores |
| Each write waits up to 60 ms for others, and their slices are synced in one call of a thread | 10.2, 9.7 | 6.9, 6.6 |

Fewer stores would cost imports and starts their parallelism, so the default stays. The second row is about 4.8 ms for a commit, and 5.2 for each write in it.
An [earlier trial](write-cuts.md#what-failed) found nothing, since its tick was shorter than the even gaps between writes, and each slice took a thread
and a sync of the manifest. The shared sync was not timed by itself, since it does nothing without the wait.

| The window; ms a write in stores and serving processes, in three turns | CPU | p50; p99 of the last turn, ms |
| --- | --- | --- |
| 50 ms | 10.0, 8.8, 9.4 | 58; 141 |
| **100 ms** | 9.4, 7.8, 7.8 | 106; 239 |

In the end, against the code from before this page, three turns took 11.6, 10.7 and 10.8 ms before, and **7.8, 7.2 and 7.2** after. Their p50 was 14 ms before and 102 after.

The table's first turn began before the window did. The longer window also merges more updates of a hot record. This is a trade: the job counts CPU, and sets no
limit on a write's latency. Three kinds of write must not pay for it.

- **Callers that wait for each reply** would fall to a tenth of their rate. A primary cannot tell them from independent ones by their gaps, since the next call may go to
  any shard or come after a call of a model. So it measures: half a second in ten has no window, and the window is dropped if the rate then falls by 30%. All
  primaries take those times from the wall clock, or one's window would slow the callers during another's trial.
  A new stream has its trial at once. Letting any steady slot be a trial failed: each shard took the rate that the others had lowered for its own mark, and callers lost half.
- **New records behind a bucket** should take 70 ms at the median, and have none to spare. A test of a held-up bucket showed 208 ms where it allows 150. Such a write
  now ends the window, and takes the waiting ones along. So a cluster on a bucket gains less, which was not timed.
- **Several senders of one record.** The fence passes one in each round trip, and we had overlooked that the window lengthens that. In the simulation it took
  a record with 25 writes a second from 1.8 tries a write to 4.4. Now a record that has just been fenced passes the window.

| The share of the trial's rate that keeps the window, in a simulated minute | 0.6 | **0.7** | 0.8 |
| --- | --- | --- | --- |
| Independent writes, 40 a second, that get a window | 0.91 | 0.85 | 0.80 |
| The rate that waiting callers keep: 16 on 8 shards, with replies in 20 ms | 0.94 | 0.94 | 0.94 |
| 64 on 8 shards | 0.80 | 0.92 | 0.97 |
| 3 on 8 shards; 16 on 32 | 0.71; 0.67 | 0.80; 0.73 | 0.79; 0.71 |

The last row is the price: at 20 writes a second, half a second holds too few to tell such a fall from chance.

One client's writes of a hot record [fenced each other](bugs/hot_writes_polled.md), and now go in turn.

A write's serving process costs 1.9 ms, mostly in four wake-ups and a freshness round. So connections that make small writes now follow the searches to the processes that
are awake anyway. With 100 writes and 1,000 searches a second, all serving processes took 418, 422, 446 and 504 ms a second without that, and 421, 409, 374 and 358 with it.

## Searches

We expected to need prepared searches for words and filters. They were not built, since the profile shows little to prepare: decoding, the filter and the
request's packing are under a tenth. What counts is how many processes share the searches.

| The same searches, with small tenants | µs each, in the node that is asked |
| --- | --- |
| On one process, in batches of about twelve | 300 to 350 |
| On four, each woken for every search | 830 to 860 |

A log of the balancer's decisions showed two ways to the second row.

- **Any stall spread them for ten seconds.** A sender that catches up after 60 ms looks like a surge. That still spreads them at once, but they are now gathered after five
  looks, unless one of those shows that more processes were needed. With a sender that stalled between turns of six seconds, those took 319, 834 and 588 µs a search before, and 343, 424 and 426 after.
- **Dear searches halve a process's fill.** By the rule's arithmetic, those of the full size went to three processes, at 333 a second, where no batch forms. Now they stay on as
  many as still batch, if those can carry them. This was not seen in a run, since the tenants here are too small, and the processor of the full-size run too quick.

| Smaller changes | Gain |
| --- | --- |
| A message's words are sought in an open run by one pass that chains its hashes, not by one pass each. A probe for unclear zones counts no holders | In the index alone, for twelve tenants with 150,000 chunks, one run each: a message 620 to 451 µs, with a vector 756 to 623, and the mix 258 to 232 |
| A hot query earns credit for storing results once. A tenth of hot queries had kept it full, so that every result was stored | About 3% in the profile; not timed |
| The queue counted a dear tenant's search twice, and so cut up batches of eight | Not timed |

## The burst

We tried keeping small key files in the manifest during a purge of many slices. That spares a write, two syncs, a rename and a deletion for each. One file for many slices was the
other way, but would have needed its own collection. The manifest is rewritten by every change, so they may take only 1 MiB of it. The gain was not timed. Each file
had cost [2 to 3.5 ms](write-cuts.md#at-the-help-desks-full-size).

**It was taken out again,** since deleting snapshots then [no longer always made room](bugs/inline_keys_kept_bundle_full.md), and no promise is traded for speed.
The run below still had it, and its coordinator took 11 CPU-s where an earlier run's took 30. The code is `experiments/inline_key_files.patch`.

## At full size

One run of `benchmarks/timeline.py --profile helpdesk` (8efb4573), on 32 cores of which other work took 6 to 16. The earlier run had an idle machine with an
older, slower processor, and the scan has also changed since. **So the columns do not show what this page has gained.**

| | Earlier (5bb2e0ca) | Now |
| --- | --- | --- |
| Searches a CPU-second | 356 | 583 |
| Valid | yes | **no:** the worst 10 s had a p99 of 54 ms |
| A search, µs | 901 | 285 |
| A write, ms | 12.7 | 9.0 |
| The burst; of that the coordinator, CPU-s | 127; 30 | 98; 11 |
| Calm cores: serving; stores | 3.3; 3.4 | 1.4; 2.3 |
| Search p50; p99 in the burst, ms | 9; 28 | 12; 27 |
| Write p50; p99 in the burst, ms | 72; 1,621 | 111; 265 |

Each node kept its searches and writes on one process, at 45% of a core, and took a second at times during the purge. The slow seconds were mostly those of the purge, when the
machine had nine idle cores. Whether an idle machine has them too is not known. A write's cost is taken from the first ten seconds of writing, in some of which there was no window yet:
the stores took 2.8 cores in the first five, and 1.8 in the next. A new stream's early trial, and the share of 0.7 for 0.6, came after this run. That makes a search seem cheaper than it is: the serving processes took 470 µs for each, with the writes.

## What stands in the way

- **Each replica runs 11,000 bytecodes for a write,** however many share its commit. In the stores' Python, showing it in the index is 22%, the door and the files 23%, and the
  plan 7%. Reading the old version, four times in all, is 6%. Keeping hot records in memory would spare most of that, and make one more copy for erasures to reach.
- **The primary is still woken for each write** that joins a window.
- **The index is now two fifths of a serving process's time,** and its own profile is flat. On a slower processor the searches need two processes, with four or five in a batch.
- **The burst is flat.** An erasure wakes three stores for 3,200 bytecodes each, and the largest step of the purge, the verification of the files, has about a sixth of its time.
- **An idle cluster takes a quarter of a core,** half of it in etcd and its manager. That is 5% of what the figure allows.
