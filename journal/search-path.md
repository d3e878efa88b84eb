# The path of a search

**Problem.** The index answered in about 30 µs, and a search cost 96 to 150 µs in the serving process. `perf` gave 34% to the
interpreter, 27% to the index and 26% to Linux. No Python function stood out. The cost also fell as the rate rose, from 490 µs at
500 searches/s a process to 96 at 7,000, which pointed at work done for each wake-up, and at cold caches.

**Method.** `benchmarks/search_path.py` drives an old and a new cluster at the same moment, open loop. The machine was shared, and
the same code measured anything from 58 to 81 µs at different times, so only figures in one row compare. Three nodes with one
serving process each, 1 million chunks of 64 dimensions, no TLS, Python 3.11 built without profile-guided optimisation.

## Steps

Serving CPU in µs a search, before → after. "Before" is the first design in every row.

| Step, with all those above it | 4,000/s a process | 7,000/s a process |
| --- | --- | --- |
| The next round overlaps the batch; no gap between rounds | 154 → 166 | |
| Sleep out the rest of a 1 ms beat after a batch | 140 → 137 | |
| A 2 ms beat | 150 → 132 | |
| Stages: all decode, all search in one kernel call, all write. Sampled cache fills; vector checked in C | 125 → 87 | 83 → 69 |
| The beat counts turns of the loop, and no longer follows each batch | 144 → 106 | 99 → 84 |
| One round a beat | | 96 → 75 |

The fifth step was for latency: p50 had been three beats, because a sleep cut the next batch in half. It is now about 4.5 ms,
against 2.6 before any of this. A 1 ms beat gave 2.6 ms, and half of the saving (100 → 92).

- **Beats** (`server/http/pacing.py`, since changed as below) began when three replies leave at once, and end 20 ms after the last such time. At 100 and 500
  searches/s a process the new path is no cheaper (370 → 428, 257 → 271). At 1,500 it is (147 → 120).
  They cost every hop through a busy serving process up to 2 ms, a write's and an erasure's too, and they slow a few clients that each
  wait for a reply before they ask again.
- **Writes go back to back.** Waking the client took 8.5% of the time when replies left one by one, and takes 4.5% now.
- **The cache** stored every result and, with new vectors, returned none. After 4,096 fills with no repeat it stores one in 31,
  and each repeat buys 64 more.
- **Overload.** The first design stalled at 60% of a core, in a [convoy](freshness.md). Offered 10,000/s a process on a crowded
  machine, it had p50 1,470 ms and time-outs, and the new one 17 ms and none.

What is left, of 66 to 81 µs: the index 30%, the socket write 18%, the read and `epoll` 5%, and Python 37%, spread over some thirty
calls. Clients that pipeline share the reads, but not yet the writes.

## A longer beat

A beat cost about 250 µs whatever it held, a third of a search's CPU at 5,000 a second. With the process deaf between beats,
a search takes more than two of them, since the witness sleeps too. So the process now rests in `epoll` on its connections to
other processes, and only clients cannot wake it.

`benchmarks/timeline.py --scale 0.25 --rate 60000` on an idle 32-core machine, one run each:

| | Searches a CPU-second, no erasures | p50; worst p99, ms | `blocked` p50; p99, ms |
| --- | --- | --- | --- |
| Deaf, 2 ms | 7,947 | 5.9; 12 | 29; 45 |
| Deaf, 4 ms | 9,456 | 9.6; 18 | 34; 50 |
| Deaf, 8 ms | 10,070 | 18; 31 | 46; 65 |
| Listening, 4 ms | 8,937 | 6.8; 13 | 25; 40 |
| The same, while the host took up to a core away | 8,166 | 7.7; 18 | 30; 51 |
| Listening, 8 ms | 9,865 | 12; 20 | 28; 46 |

For searches the two are about equal at equal latency, which was not the guess. Listening was kept, at 6 ms, because erasures
and other calls of several hops do not pay a beat for each. A process with few connections, or whose clients all wait for it,
no longer beats. At the full size the gain was smaller, 8% at 64 dimensions ([baseline.md](baseline.md)), for a reason that was not found.

The loop does not say when it has no work left, so turns of under 20 µs count as empty. On a machine where an empty turn takes
longer, a beating process would never rest. Here there are about 15 turns a beat.

Tried beside it with `benchmarks/search_path.py`, six pairs each, and not kept:

| | CPU saved | Why not |
| --- | --- | --- |
| Huge pages for the interpreter's heap | 3% | Within the difference between two clusters |
| No future for a search, the gate's calls inlined, cache look-ups sampled, a shortcut for a lone request | 4% | It copies the gate's rule and the connection's |
| Those, and all socket reads and writes apart from the Python | 7.5% | It also bypasses the bounds on what a connection holds |

Of what is left, `perf` gives 37% to the interpreter, 28% to the index, 25% to Linux and 4% to the event loop. Only a native path from
the socket to the index would remove most of the first, and it would have to repeat the tokens, the decoding and the gate.

## How many serving processes

At 21,000 searches/s on three nodes, eight processes a node cost 140 µs a search and three cost 83 to 97. So the default fell from
three quarters of the cores to a third. It gives up peak rate on a machine that does nothing but search, where `workers` should be
raised. `SO_REUSEPORT` spread 175 connections a node over three processes to within 12% of the mean, and over eight to within 40%. With every
search aimed at one tenant, all processes were as evenly loaded.

## Hybrid search

It cost about twice the sum of its halves, because each half runs to a depth of 100, not 10. `perf` showed an insertion sort of
the best 100 estimates (9%), waiting for the full vectors of all those rows (11%), and heaps of 100 (6%).

- The insertion and the final sorts now have no branches, and vectorise.
- A row below the first `k` can only win if both halves found it. So vectors are scored in full only down to the last such row.
  A deep rank is now and then off by one, where the codes misjudge a row.

That gave 137 → 106 µs for the whole request, and 59 → 52 for a vector search.

## Tenants on several nodes

The first design made a call, two Tasks and an `asyncio.wait` for each shard. `server/scatter.py` makes one call for each node, on
callbacks, and a node that holds all the shards returns finished bytes. Five nodes, one tenant on ten small shards, µs a search
over all nodes:

| Search | Rate | Before → after |
| --- | --- | --- |
| vector | 5,000/s | 766 → 591 |
| keyword | 500/s | 1,856 → 1,628 |
| hybrid | 300/s | 3,591 → 3,215 |

With one node frozen, the slowest search took 155 ms and none was partial. Words are still dear here: each shard hands its best
100 to Python, to be scored again under the tenant's statistics.

## Wrong guesses

- *Wake-ups are most of the overhead.* Beats alone saved 12%. They paid off only with stages, which need a batch to work on.
- *Dropping the 1 ms gap between rounds is harmless.* It cost 8%. The gap came back, for rounds that a crowd has shared.
- *The scan evicts the interpreter from L2, so it should prefetch without caching.* That was slower: 64 → 69 and 71 → 74.
- *Pace only when a batch was large.* Batches are large only when paced, so at 4,000/s a 1 ms beat never started.
