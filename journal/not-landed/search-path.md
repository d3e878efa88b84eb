# The path of a search

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [search-path.md](../search-path.md) or rewrote there.

### One queue, and refusal on arrival

That queue held only a process's own clients, and its turns counted searches. Searches from other nodes went round it, so a
node that held a popular tenant had no limit at all. Now all work in the index passes `server/turns.py`.

| Option | Verdict |
| --- | --- |
| Newest first, with each batch sorted by cost | Not built. Other nodes' calls are many small batches, so order within one decides nothing. |
| Fair queueing, with a heap of tenants | Not built. It makes one call of the index for each tenant just when time is short. |
| **First come, first served; once the queue stands, a tenant may have as much waiting as there is room left** | Chosen. It is the dynamic threshold of switches' shared buffers. A refusal leaves at once, and a calm process pays nothing. |

Only a slice's whole time is known, so it is shared out by the last estimates, which part as the slices' tenants vary. A tenant
whose searches cost over 0.5 ms goes to a second lane, where tenants take turns step by step. The room follows the measured wait,
since reading and refusing take a share that is not known beforehand. The first version refused half of a light neighbour's
searches beside steps of 30 ms: the room had shrunk for a wait that no lack of room could shorten.

Hybrid searches of one tenant on six local nodes, with 10 erasures a second, on a machine at a load of about 25. One run each:

| | Offered | Served; p99, ms | Refusals' p99, ms | `blocked` p99, ms |
| --- | --- | --- | --- | --- |
| 100 hits, asked of one holder with a core of its own | 5,000/s | 4,876; 38 | 38 | 50 |
| | 10,000/s | 6,359; 23 | 5.5 | 60 |
| 100 hits, all forwarded, to three holders that share one core | 5,000/s | 5,030; 33 | | 47 |
| | 8,000/s | 5,602; **154** | **99** | 65 |
| 1,000 hits, all forwarded; four cores for everything | 1,500/s | 637; 77 | 42 | 65 |
| | 3,000/s | 702; 58 | 51 | 61 |
| | 6,000/s | 579; 147 | 52 | 50 |

A forwarded refusal leaves with the answers of its call, so it is only as quick as they are. The limit for the cheapest searches
stands: a refusal is a read and a write, about a third of one. That case was not timed again.

## What a beat costs

**Problem.** In a full run at 60,000 searches a second the serving processes took 95 µs a search: 41% in the interpreter, 29% in
the index and 21% in Linux. All four processes of each node were searching, each under half full.

The first guess was that the thirty Python calls of a search were the cost. Gating a tenant once and keeping its view, and taking
most objects and calls away from each search, gave nothing: 71 to 80 µs before and 75 to 79 after, at 9,000 a second. The reason
came from a loop in C that follows 2,000 pointers, which fit the core's second cache:

| ns a load | With no sleep | After 0.15 ms | After 4 ms |
| --- | --- | --- | --- |
| In 128 KB | 6 | 20 | 88 to 154 |
| One to a page, with small pages | 23 | 42 | 356 |
| The same, with huge pages | 18 | 39 | 217 |

**On a shared virtual machine, nothing is left in the caches after a beat's sleep.** So a beat costs what it touches, and not what it
computes: about 1 ms with six searches in it. The profile is flat. At 9,000 a second the socket write takes 10 µs a search, the read 3.5,
`epoll` 2, and the loop with its sleeps about 8. The largest line of Python is the decoding, at 1.3.

| Step | What it gave |
| --- | --- |
| Search while the round is under way; views kept until the gate's grounds change | No CPU. 0.6 to 0.7 ms at p50 |
| The round begins, and the search runs, in the turn that reads; the index scales the vector; tokens are looked at again only if a grant has changed; a beat of 5.5 ms | With the index's own rewrite, which landed between the two: 63, 62, 69 → 54, 55, 54 µs at 10,000 a second, and p50 7.8 → 6.2 ms. Not timed apart |
| Beats of 8 ms while they hold few searches | 145 → 115 and 169 → 192 µs at 1,000 a second, which shows only the noise |
| Huge pages for the half of the heap that is aligned for them | 3% at most, as before. Not kept |
| All nodes beat at the same moments of the wall clock | 349, 304, 274, 303 against 328, 259, 323, 346 µs on six nodes. Not kept |

Half of what is left outside the index is Linux. The other lever is how full a process is. The width never fell from four in that
run, although two or three would have done. By its rule, one saturated look spread a node over all its processes, and it then
took the highest need of the last 10 s. Now one such look adds one process, the highest fifth of the needs is left out, and
processes are filled to 75%.

Serving CPU in µs a search, before all of this and the index's rewrite → after, alternately, on a machine at a load of 35 to 55:

| All to one node | Before → after | p50, ms |
| --- | --- | --- |
| 12,000/s, four processes to choose from | 90, 96, 94 → 75, 63, 66 | 7.9-8.3 → 7.2-7.6 |
| TLS, 7,000/s on one | 119, 116, 118 → 99, 104, 108 | 11.6-12.9 → 9.2-11.6 |
| TLS, 1,000/s on one | 301, 290, 278 → 261, 274, 275 | 6.7-7.7 → 8.0-8.3 |

So the aim of 35 µs outside the index is missed: it was about 48 when last taken apart, before the second step.

## Runs that are not valid

About one full run in four had a calm window with a p99 of 58 or 132 ms. One pause explains such a window, since 1% of it is 100 ms of
requests. Stopping a node's serving processes once for 100 ms, at 12,000 searches a second, gave a 10 s p99 of 55 and 64 ms (old and new
code), and 200 ms gave 156 and 169.

Where the pause comes from is not proved. We looked at the serving and log processes every 2 ms through a calm phase of 70 s and the first 30 s of a burst,
at half the size. No serving process was blocked for 30 ms, and none used more than 38 ms of CPU at a stretch: the long spells were
largely waits for a core. In a full run's worst second (54 ms), the serving processes, the log, the steward and the load generator all waited for cores
at once, with half of the machine idle. That points at the virtual machine's host.

## Searches for other nodes

A search of a tenant that is whole on another node had an exchange, a future, a timer and a call of its own, after its round.
Now a beat's searches go in one call for each node, beside the round (`server/forwarding.py`). Six local nodes with TLS on three
cores, with clients that ask any node, so that half of the searches are forwarded:

| Searches a second | Serving CPU in µs: before → after | p50, ms |
| --- | --- | --- |
| 4,000 | 407, 413 → 324, 332, 318. A third run before fell behind | 8.7 to 10.3 → 7.9 to 13.5 |
| 9,000 | 217, 215 → 180, 177 | 132, 157 → 10, 12 |

That is far less than hoped. At 670 searches a second a node, a call carries two or three, and a node pays 1.75 ms for each beat:
its own wake-up, and about eight more for witnesses and calls, each on cold caches. Fewer beats should help, so beats of 11 ms
were tried there. They gave 353, 329 and 348 µs against 397, 383 and 408 before all this, which is no more than beats of 8 ms had given, and
p50 was 12 to 18 ms. Not kept. The reason was not found. The clients had connections for 25 ms, and may have stopped the beats by running out of them.
