# The path of a search

**Problem.** The index answered in about 30 µs, and a search cost 96 to 150 µs in the serving process. `perf` gave 34% to the
interpreter, 27% to the index and 26% to Linux. No Python function stood out. The cost also fell as the rate rose, from 490 µs at
500 searches/s a process to 96 at 7,000, which pointed at work done for each wake-up, and at cold caches.

**Method.** `experiments/benchmarks/search_path.py` drives an old and a new cluster at the same moment, open loop. The machine was shared, and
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

- **Beats** (since changed as below) began when three replies leave at once, and end 20 ms after the last such time. At 100 and 500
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

The loop does not say when it has no work left, so turns of under 20 µs counted as empty. On a machine where an empty turn takes
longer, a beating process would never have rested. That is [gone](#batches).

Tried beside it with `experiments/benchmarks/search_path.py`, six pairs each, and not kept:

| | CPU saved | Why not |
| --- | --- | --- |
| Huge pages for the interpreter's heap | 3% | Within the difference between two clusters |
| No future for a search, the gate's calls inlined, cache look-ups sampled, a shortcut for a lone request | 4% | It copies the gate's rule and the connection's |
| Those, and all socket reads and writes apart from the Python | 7.5% | It also bypasses the bounds on what a connection holds |

Of what is left, `perf` gives 37% to the interpreter, 28% to the index, 25% to Linux and 4% to the event loop. Only a native path from
the socket to the index would remove most of the first, and it would have to repeat the tokens, the decoding and the gate.

## Batches

**Problem.** A search still had an exchange, a future, a callback from its round and a gate call of its own. The pacer blocked the
loop and guessed when it was idle. And nothing bounded the queue in time.

- **Sockets.** The event loop cannot be made deaf to some of its sockets cheaply: pausing each costs a system call a beat. So
  clients' sockets are in an epoll set of their own, which the loop watches as one descriptor, and a beat is a plain timer.
  The price is our own transport, with TLS on memory buffers (`server/http/sockets.py`).
- **One rule for the unusual.** The earlier shortcuts were dropped because they copied rules. A batch calls the same functions
  for tokens, decoding and the gate, and only ever says yes. A search that fails any stage is handed, with its read index, to an
  ordinary exchange, which meets the same fault and answers for it. That costs such a search a second decoding.
- **The pacer** tests its own effect: it stops if the rate halves when beats begin. So it no longer needs 32 connections, and
  starts at 2.5 requests a beat, not 14.

`experiments/benchmarks/search_path.py`, 400,000 chunks of 64 dimensions in 250 tenants, all searches to one node, both clusters at once. Six
cores of a machine at a load of 70 to 110, so latencies are mostly the machine's. Serving CPU in µs a search, every run:

| | Before → after | p50, ms |
| --- | --- | --- |
| 8,000/s on two processes | 104 → 83, 95 → 84, 99 → 86, 106 → 93, 109 → 91, 103 → 92 | 9.7-12.1 → 8.8-9.9 |
| TLS, 6,000/s on one | 104 → 98, 93 → 77, 106 → 93 | 10.2-12.3 → 9.6-12.3 |
| TLS, 1,000/s on one, which now beats | 383 → 211, 282 → 204 | 1.7-2.1 → 6.4-7.1 |
| TLS, 200/s on one | 654 → 638 | 1.6 → 1.6 |

So batches gave 11 to 20% on plain connections. The guess was more. At 4,000/s a process `perf` still gives 42% to the interpreter,
27% to Linux and 20% to the index, and about two fifths of it all is paid for each beat, not for each search.

One thing was not foreseen. A TLS client under uvloop drops what it has not yet read when the stream ends, so the server waits a
second for its goodbye before it closes.

## Few, busy processes

A process that beats used 0.11 to 0.15 core at 750 searches a second, and 0.28 at 3,000. What it pays for a beat cannot be
shared with another process, so the way to pay less is to have fewer that beat. Three nodes, serving CPU in µs a search:

| Searches a second | One process a node | Four, as the kernel spreads them | Four, with connections gathered |
| --- | --- | --- | --- |
| 3,000 | 260 to 333, with no beats | 522 | 205, 206 |
| 9,000 | 90 to 100 | 184, 145 | 101, 88 |

The last column counted only CPU time as load. As shipped, waiting for a CPU counts too, so on that crowded machine it gathered
only partly (320 to 530, and 137 to 181). That is meant: a process that gets half a core is full at half a core.

| Option | Verdict |
| --- | --- |
| Share one round a beat among a node's processes | Not built. The witness's side of a round was 0.02 to 0.03 core of the 0.13, and the wake-ups and cold caches would remain. The [relay](freshness.md#rounds-in-a-large-cluster) was this, and added 4 ms. |
| Give new connections to the first process with room | Not built. Clients connect before they have load, so all would begin on one process, and a sudden load would be refused. |
| Close connections until the kernel's hash puts them right | Not built. Each takes as many tries as there are processes. |
| **Begin spread out, and move searching connections once the load is known** | Chosen. A plain socket passes to another process between two requests. A TLS client is asked to connect again, 20 a second, and its new socket is passed on before the handshake. |

Plain connections that only write stay where they are, so ingest keeps all the processes. Background work went by the busiest
process, and would have been held to its least share beside three idle cores. So it was first changed to go by their mean.

`efface bench` at a quarter of the size and 30,000 searches a second, on a quiet machine, three alternating runs each:

| | Searches a CPU-second: burst; calm | Burst p50; worst p99, ms | `blocked` p99, ms | Last certificate, s | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Batches alone | 4,217 to 4,510; 7,599 to 8,819 | 7.1-7.4; 14-15 | 48 | 37-39 | 91, 109, 93 |
| Gathered | 4,669 to 5,175; 9,724 to 11,710 | 8.3-8.6; 15-16 | 47-52 | 38-39 | 579, 254, 697 |

That is 12% more searches for 1.2 ms. The slower writes were not expected. The guess is that the mean fell, so that background work
rested less in the stores. The mean now counts the beats that the idle processes would have had. That has not been timed by itself.

## Overload

The order and the fairness described here were later replaced by [one queue](search-queue.md).

**Problem.** Offered twice what it could serve, a process queued up to 4,096 searches, whatever they cost.

A limit on the queue's length cannot suit both a search of 60 µs and one of 3 ms. A plain limit on its age would refuse what
a pause of 50 ms leaves behind, which is common on a shared machine. So, as in CoDel, only a queue that has been over 25 ms
for 250 ms is cut. Searches run in slices of about 3 ms, sized by their recent cost, with six turns of the loop between two
slices, since one call between processes takes several.

Hybrid searches for 100 hits of the largest tenant, on one process, with 10 erasures a second. Same crowded machine:

| | Offered | Served | The rest | `blocked` p99, ms |
| --- | --- | --- | --- | --- |
| Oldest first, plain | 4,200/s | 3,469, p50 27 ms | 429, p99 162 ms | 55 |
| | 8,400/s | 3,606 and 2,539, p50 34 and 35 ms | 429, p99 48 and 45 ms | 46, 46 |
| Before, TLS | 7,000/s | 3,220, p50 2,230 ms | no answer in 2 s | 420 |
| **Newest first**, TLS | 3,500/s | 3,371, p50 13 ms | 429, p99 58 ms | 49 |
| | 7,000/s | 2,641 and 1,607, p50 14 and 15 ms | 429, p99 54 and 437 ms | 48, 99 |

- **Newest first** came from a test of fairness. Putting tenants in turns within a batch saved only half of a small neighbour's
  searches while the oldest went first. With the newest first, each batch has its beginning served, and the test's neighbour loses
  under 1%. Turns count searches, not their cost.
- **Refusals can take all the time.** Offered 40,000 cheap searches a second, four times its peak, the first version served none.
  Now every slice serves something, and a full turn of reading is followed by a pause: it served 4,800.
- A refusal is a read and a write, as a search is. So at twice the peak, 90% of it can be served only if a search costs over
  ten refusals. The cheapest costs about four.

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
