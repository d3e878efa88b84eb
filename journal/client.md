# The Python client

## The HTTP layer

A search costs the server a few hundred microseconds at most, so an ordinary HTTP library could cost the caller more than
the cluster. `experiments/client_transports.py` measures the client's CPU for a 400-byte POST with a 2 KB reply, one at a
time, against a canned server (two runs, AMD EPYC virtual machine):

| Library | µs a call | Sync and async |
| --- | --- | --- |
| httpx | 709, 756; async 1,284, 2,028 | both |
| urllib3 | 313, 313 | sync |
| aiohttp | 273, 277 | async |
| http.client | 178, 180 | sync |
| a socket and httptools | 51, 56 | both |

httpx was the obvious choice, being the only library with both interfaces, and cost 13 to 40 times the cheapest. We took
sockets with httptools, which the server needs anyway. The library parses; our own part is a request line and a pool of
connections. The price is no proxy support and no redirects, neither of which a client that talks to its own replicas needs.
A whole `search` call, with encoding, routing and decoding ten hits, measured 43 to 158 µs against real nodes.

## One implementation

Every call is an `async def` that awaits only a transport. The blocking transport never suspends, so `Client` finishes a
coroutine with one `send(None)`, with no event loop and no thread. `ParamSpec` carries the signatures over; mypy, run on
a script outside the repository, saw the reply types and caught a mistyped keyword. Not built: generating the sync source
from the async one (two copies to keep in step), and a loop in a background thread (two thread switches a call).

## Routing

The client follows a tenant's route only to URLs that it was configured with. Following whatever the cluster names would
find new nodes unasked, but behind a load balancer those addresses are unreachable, and each would cost a time-out. A route
is fetched after a tenant's eighth call, because for a rarely used tenant the look-up costs more than the hop it saves.

## Retrying a batch

Sending again only the `unavailable` items has a trap: if a batch writes one id twice and only the first write is
repeated, the old content wins. So a batch ends where an id repeats.

## Waiting for many erasures

Asking for each of 100,000 erasures on every poll would load the node that is trying to finish them. The count of open
erasures is cheap, but other callers' erasures are in it too. So a poll asks only for the oldest open one, and when that
is complete, reads the list of complete ones in pages of up to 5,000. An erasure counts only when its own id was seen
complete. Previewing, erasing and awaiting 100,000 people took 4.5 to 8.9 s of client CPU in all.

## Large inputs

The figures are in [the last section](#the-client-and-the-commands-timed). The importer's reading and encoding alone take 13 µs a
row for JSON Lines and 18 µs for CSV, and a profile shows no function above 12%. With four batches in flight a first
import of a million rows waits for the one store process that holds the tenant (45 s, against 22 to 25 s of client CPU),
so the parser was left as it is. Completing the 100,000 erasures took 53 to 199 s in three runs, nearly all of it in that
store process. In a sample of it, the largest single cost was verification's walk over the tenant's index.

## The example's model

The example runs all-MiniLM-L6-v2 through ONNX Runtime. That extra is about 93 MB installed and needs no PyTorch. The
first draft used the `tokenizers` calls from before its version 1.0 and failed at once, which is why a test runs the example.

## Forks and second event loops

Four forked workers that shared a used `Client` read each other's replies, since all had the parent's sockets: up to 49 of
120 searches gave another tenant's hits. The manual's "a forked process needs its own" was no protection, as web servers
fork without telling the code that made the client.

`os.register_at_fork` was the first idea, but it does not run for a server that forks in C. The blocking transport compares
`os.getpid()` before each call and forgets its pool. An `AsyncClient` cannot do the same: a child shares the parent's epoll
set, and closing a transport there would unregister the parent's socket. So it raises, unless its old loop is closed, as
between two calls of `asyncio.run`. All three tests in `tests/client/test_moved.py` fail on e2178d0.

## The client and the commands, timed

`python experiments/benchmarks/client.py` runs three nodes on one machine, with one serving and one store process each, and one
tenant on one shard. The ranges span two runs on a 32-core AMD EPYC virtual machine that was busy with other work (load
20 to 50), so wall times are high.

| | Wall time | Client's CPU |
| --- | --- | --- |
| `Client.search`, 64 dimensions, 10 hits, one at a time | 0.44 to 0.75 ms | 91 to 158 µs |
| `AsyncClient.search`, 32 at once | 14,000 to 23,000 a second | 43 to 68 µs |
| `put_records`, 1 million records with numpy vectors | 63 to 93 s | 6 to 7 s |
| `efface import`, 1 million rows of CSV | 45 to 46 s | 22 to 25 s, 154 MiB |
| the same rows again, as JSON Lines | 27 to 33 s | 17 to 20 s |
| `efface erase --list`, 100,000 people with 500,000 records: the preview | 3.6 to 5.0 s | 1.4 to 1.9 s |
| the same with `--yes --wait`, until all are complete | 118 to 199 s | 4.5 to 8.9 s, 252 MiB |
| `efface erasure list` of those: the first page | 0.3 to 0.4 s | 0.3 to 0.4 s |
| all of them, as a table or as JSON | 2.1 to 3.7 s | 0.9 to 2.1 s, 292 MiB |
