# The HTTP server

**Problem.** A search of a small tenant costs some tens of microseconds, and the figure that matters counts all server CPU.
A search handler under aiohttp that did no searching cost about 120 µs, so the framework would have been most of the bill.

## Options

`python benchmarks/http_server.py`: one pinned core of a shared AMD EPYC virtual machine, Python 3.11, uvloop, wrk with 64
connections. Each request has a token, waits for a stand-in round, decodes and normalises a 64-dimension vector, and gets 2 KB
back. Figures are µs of server CPU a request, kernel included: median (range).

| Server | Host lightly loaded, 3 runs | Host busy (load about 20), 7 runs |
| --- | --- | --- |
| aiohttp 3.14 | 118 (101-150) | 119 (89-148) |
| httptools on `asyncio.Protocol`, every head parsed | 34 (29-44), and 38 (37-49) again | not run |
| **the same, reusing the verdict on a known head** | **21 (21-35)** | **32 (29-35)** |
| floor: answer every read, parse nothing | 14 (14-15) | 16 (15-18) |

With 384 dimensions the chosen server took 39 µs on the busy host. The aim was 15 to 20 µs, and it is missed. `perf` puts 52% of
what is left in the kernel, for one `read` and one `write` a request. Only pipelining clients can share those.

## What made the difference

- **No Task for a search.** The freshness round calls back, and a service that answers at once is not awaited. Searches were
  later [batched](search-path.md#batches).
- **Known heads.** The parser is C, so the guess was that parsing would be nearly free. Timed without sockets, getting from
  bytes to a queued request took 10.3 µs, because every header becomes Python objects. But a client's searches of one
  tenant repeat their head byte for byte. The bytes are now a key to the route, token and length that httptools found the
  first time. With a C-built request object, that step takes 2.2 µs. The token is still judged on every request. A property
  test feeds the same stream with and without known heads, split at random, and demands the same requests. Heads that
  differ each time, such as those with a trace id, take the parser's path.
- **The vector stays float32.** Widening it to float64 to rule out overflow cost 3.6 µs. A float32 dot product, with the careful
  path only for extreme lengths, costs 1.5 µs. msgspec decodes the base64 along with the JSON, in 0.5 µs.

## What it cost

Time-outs, back-pressure, pipelining and draining are now ours to get right: about 500 lines, tested at the byte level.
Two things were not foreseen:

- httptools skips the body of a request that offers an upgrade, which Java's client does by default. The offer is declined by
  parsing the head again without it.
- A limit on bytes does not bound memory, since msgspec checks a list's length only after building it. Refusing a 64 MiB body of
  tiny objects took 2.4 GB and 17 s, and one of `1,1,1` took 1.4 GB. Commas and brackets are now counted first, which refuses
  those in under 0.2 s. The worst body found that passes the count takes 530 MB and, on the busy host, 3.8 s of one serving
  process. It needs a valid token, because a large body is not read without one.

## Bodies that hold too much, or come too slowly

Within those counts, a body could still hold a process for seconds before it was refused. Skipping JSON builds nothing, so a
dense body is now first cut into pieces along its type (`server/http/outline.py`). A list is cut by a struct with one field more
than the list may have items, since a list of raw pieces would itself be millions of objects. CPU seconds, three runs:

| Body | Before | After |
| --- | --- | --- |
| 600,000 records, 22 MB | 1.8 to 2.1 | 0.13 |
| A `meta` of 4 million keys, 49 MB | 3.7 to 4.8 | 0.41 |
| A valid write of 384,000 numbers, 3 MB | 0.07 to 0.08 | 0.05 to 0.09 |

The first version cut up every body with 200,000 commas, and the valid write took 0.11 to 0.13. Numbers are cheap to decode, so
it now takes a million commas, or 100,000 keys and brackets. A key given twice would have hidden a long list from the outline, so
values that belong to no field are counted too.

Room for a body was reserved by its declared size, so four slow uploads of 64 MiB took all of it. It is now taken as the bytes
arrive. That alone would let four fast uploads stop just short of their end, so bodies over 4 MiB must leave a quarter free. The
price is that a body may be refused half-way.

## Tokens and large bodies

A token is judged after the freshness round, so that a revocation takes effect at once. But a large body has to be refused
before it is read, when the process may not yet know a token that was just made. So the body is dropped and the round is run
anyway: a token that is still unknown gets 401, and one that has just arrived gets 503 and succeeds when repeated.
