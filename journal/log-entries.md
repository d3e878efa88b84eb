# What an entry of the log costs

## The problem

In a burst of 8,000 erasures, the log processes, etcd and the stewards spent 86 CPU-seconds, and the stores about 50 more on following
the log and looking tombstones up. Counting calls showed why. Every entry woke all 13 followers on each node. Every erasure told three
witnesses of its entry and asked for the bundle by two hops, though several erasures shared that entry. And one erasure with no
other near it took 15 entries, since each replica reported each step of its purge by itself.

No function was hot. A message costs a sleeping Python process 100 to 250 µs whatever it says, because its caches are cold. py-spy
missed most of this: it put 37 to 80% of the samples in the event loop. Counts of calls, and the scheduler's own figures, were the useful tools.

## What was built

| Change | Where | Before | After |
| --- | --- | --- | --- |
| Only the processes that an entry concerns are woken. The others catch up from a ring in shared memory when they need a position. | `feed.py`, `ring.py` | 88 wake-ups an erasure, at ten erasures a second | 4.3 |
| The hub announces an entry and has it bundled once, and says so in its reply. | `settling.py` | 5 calls an erasure | 4 an entry |
| Overlapping erasures wait for what is left of 70 ms after the recent time to settle an entry. | `spacing.py` | 40 entries a second in a burst; `blocked` p50 35 ms, p99 60 | 21; 49 and 87 |
| A purge's reports wait 25 ms for those of the other replicas, and a stage waits a second to be shown with the completion. | `spacing.py`, `erasure/showing.py` | 15 entries for a lone erasure | 10 |
| A Bloom filter and a table of recent tombstones in shared memory | `tombstone_filter.py` | 184 µs to look up 20 digests after an entry | 29 |
| Reached records are sorted, and indexed once a purge has logged them all. | `indexing.py` | About 3.6 CPU-s a node, with stalls of 200 ms | 0.17, in steps of 256 records |

These are CPU-seconds above calm from `efface bench --dim 384 --rate 15000` on 14 cores, one run each. Other changes to the stores came between the runs.

| | log | etcd | steward | servers | `blocked` p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 41.6 | 19.8 | 24.2 | 87.4 | 60 |
| With the changes above | 23.6 | 10.9 | 17.3 | 22.6 | 87 |
| With ticks, etcd's database synced less often, and small savings in the ledger and the snapshots' purge | 21.6 | 10.3 | 18.4 | 52.6 | 87 |

The servers' figure says little: it is mostly searches that are dearer while the stores are busy, and it moves by 25 with the noise of the calm phase.
The steward's small savings did not show. About 13 of its seconds come after the last erasure, from the snapshots' purge and the completions on three
nodes. The same purge takes 4 to 6 in a process of its own, and the difference was not traced.

Three clusters of four stores and two servers a node ran at the same time on two cores, with one erasure every 1.7 s. Milliseconds of CPU an erasure:

| | log | etcd | steward | servers | stores | All |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 95 | 85 | 64 | 33 | 121 | 403 |
| After | 56 | 43 | 58 | 16 | 63 | 242 |

## Options that were not taken

- **Pushing entries.** It saves the follower's next request, but not its wake-up. With 11 wake-ups an entry left, that is about
  2 CPU-s a burst, for a second kind of message in the network and its simulation.
- **Sleeping through entries without a ring** had been worked out earlier and dropped. Every call carries its sender's position,
  and catching up by messages cost three where sleeping saved two. The ring is what makes sleeping pay.
- **A fixed gap.** With 2,000 erasures on a small cluster, gaps of 0, 25, 50 and 75 ms took 34 to 39, 18 to 23, 14 to 16 and 12 to 16 CPU-s,
  at a `blocked` p99 of about 50, 42, 70 and 97 ms. A fixed 50 ms gave 135 and 228 ms at full size. So the gap follows the mean and the
  deviation of the time to settle, and entries are at least 25 ms apart. (At first each erasure's own wait was at least 25 ms, which a [slow bundle](recovery-log.md) only added to its time.)
- **Telling a burst by its rate.** One client that sends erasures in turn reaches 64 a second by itself, and then only waits longer.
  Overlap is what shows that waiting can gain anything. A hold also ends when no erasure has come for 25 ms, since a few threads that
  each wait for their answer send no more.
- **All tombstones in each process.** Thirty million would take gigabytes in each of twelve processes. The filter takes at most 59 MB a node,
  and with 30 million it leaves 0.5% of other digests to the database. It is filled after each start, at 0.4 CPU-s a million. Until then, and while it doubles, the database answers.

## What went wrong on the way

- The table of recent tombstones took an empty slot for the digest of zeros, which is the key of a slice's watermark. The unit test had only
  random digests. A fifth of the random schedules failed, and comparing each answer with the database's named the cause.
- `propose` waited for its entry without asking for it, and so slept until another entry woke its process.

## What it costs

- `blocked` has less margin in a burst, and a lone erasure completes about 0.15 s later.
- A process may be 32 entries or six seconds behind when nothing asks it for a position. Nothing may rely on it being newer, and nothing did.
  An idle server's result cache is dropped that much later, and always before it is read or signed for.
- If the first appender's write to the bundle hangs, an erasure through another node than the hub waits up to 0.12 s longer.

## What is left

An entry still costs about 10 ms in the three log processes and 5 to 9 in etcd: a watch and a commit to SQLite on each node, an HTTP request, and
two synced swaps for the bundle and its note. Each erasure adds about 0.7 ms for its two hops. The limit on `blocked` allows no fewer than
about 15 entries a second. Going lower needs a protocol in which an erasure is acknowledged without an entry of its own.

## A quiet node

Counting timers gave some forty loops, none of them large. Most look for silence, so they cannot wait for an event, and their periods are the
times in which faults are found. They now end their sleeps at multiples of their periods (`to_tick_s`), so one wake-up serves all that are due.
Probes of the disk and of links stay off the ticks, or they would time the other loops. For three idle nodes, side by side:

| ms of CPU a second (wake-ups) | log | steward | servers | stores | warden | etcd | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without ticks | 23 (124) | 40 (249) | 19 (104) | 113 (629) | 39 (263) | 71 (1,864) | 307 |
| With ticks, and etcd's database synced once a second | 17 (88) | 27 (147) | 17 (93) | 112 (589) | 40 (260) | 63 (1,635) | 279 |

The stores' share is replication's heartbeat for each of 24 shards, which stays off the ticks. With one store and one server a node, the same
cluster took about 290 ms before the ticks, and with eight and four 380 to 470. Fewer processes cost a quarter of the ingest rate, and following
the log no longer grows with their number, so the defaults stay.

One thread for etcd took an entry from 7.5 to 6.0 ms, and syncing its database once a second took that to 4.3. Only the second was kept, for
[the reason given before](etcd.md#idle-cost).

## The budget left too little slack

With a budget of 70 ms, full-size runs on 14 cores had a `blocked` p99 of 87, 87, 89, 92, 93 and 113 ms, against a limit of 100. The budget is now 55 ms.
In the simulated burst with zones 2 ms apart, the p99 is then 69 ms, and 1,000 erasures take 242 entries where they took under 210.
The test's bound on the time went from 90 to 75 ms, and its bound on entries from 210 to 260. The tables above are of the larger budget.

## Stalls with 50,000 tenants

Fifteen nodes with 50,000 tenants had a `blocked` p99 of 95 ms. A timer on each process's CPU time named every step of over 16 ms.
All figures here are single runs on a crowded machine.

| Stall | Change | Measured |
| --- | --- | --- |
| SQLite's own checkpoint, on the loop of every log process at the same entry | A thread copies the pages every 10 s | In one process, a minute of a burst had about 20 stalls of 5 to 23 ms. Beside the thread, the longest pause was 5 ms |
| Saving the whole state every 10 s | It is saved after one command for every five tenants, and otherwise the entries are only synced | A save takes 65 to 130 ms. That is now rarer, but still on the loop |
| Each primary weighed all its slices once a second | It does so only when it may need a spare | The calm stores of 15 nodes used 1.65 cores before, and 1.2 after |
| The 50 ms for `found` began once the log had the erasure | It has 60 ms from the question | The simulation shows the gain, and real nodes did not. `found` may be null more often in a burst |
| A scrape of the metrics walked over all slices in one step | Steps of 256 slices | Not measured |

Only raising SQLite's limit made one stall of 125 to 160 ms out of the many short ones. A thread alone did not help either, since
apsw holds the GIL through a sync when the VFS is written in Python. The write-ahead log may now reach 64 MB.

**We guessed that the wait for `found` set the p99, and that was not confirmed.** On 14 cores, `blocked` p99 was 264 ms before that change
and 435 ms after it, while the way through the log appender had a p99 of only about 100 ms. An append and a write to the bucket each took
7 ms at the median and about 32 at the p99. The rest was not traced. One suspect is the coordinator, which is asked whenever a target has matched nothing:
`Ledger._counted` walks over all open erasures for each count, and its checkpoint is on its loop too.

## The start of a large cluster

With the recovery log, each shard logs a key for its entries. A simulated start of 60 nodes and 20 shards went from 54 entries to 77.
We guessed that this was one entry for each shard, but making the key at a shard's first fact only brought it to 68, and would slow
the first write. The rest were the other steps of a start, which come a few hundredths of a second apart and each took an entry.

From 16 nodes on, those steps now wait until a gap has passed since the last entry, and go with any other proposal that comes first.
A shard's later keys never wait, since a failover or a purge needs them. With two seeds, and all of a primary's signing keys waiting:

| Gap | Entries | Ready after, in simulated seconds |
| --- | --- | --- |
| None | 77, 71 | 6.4, 6.2 |
| 0.1 s | 44, 57 | 5.2, 7.4 |
| 0.15 s | 44, 61 | 6.4, 7.4 |
| 0.25 s, chosen | 35, 37 | 4.8, 5.3 |

The cost is that a dealing in such a cluster may take up to half a second longer. It was not timed on real nodes.
