# Measuring the peers

The comparison means something only if the peer is tuned as well as its own users could tune it. Both peers run the
reference workload's chunks and queries (4 million of 64 dimensions, 2 million of 384), with 1% of the people tombstoned
and recall@10 brought down to just 0.95, for large and small tenants apart.

## Results

Searches a server CPU-second; each cell is three runs. The machine was a 32-core AMD EPYC VM that other work kept at a load
of 15 to 70, and the same database varied by up to 1.5 times between sittings. **Compare against the best figure.**

| Peer and search | 64 dimensions | 384 dimensions |
| --- | --- | --- |
| pgvector, best sitting | 1,271, **1,330**, 1,301 | **2,030**, 1,955, 1,978 |
| pgvector, other sittings | 1,115, 1,213, 1,180; 858, 889, 921 | 1,558, 1,633, 1,646; 1,389, 1,360, 1,407 |
| PostgreSQL full text, best sitting | 546, **571**, 537 | 971, 1,006, **1,022** |
| PostgreSQL full text, other sitting | 407, 422, 476 | 734, 674, 672 |
| PostgreSQL hybrid, best sitting | **353**, 343, 349 | **616**, 601, 596 |
| PostgreSQL hybrid, other sitting | 324, 278, 273 | 401, 419, 405 |
| Qdrant's engine in process, no network | 3,583, 3,863, **4,105** | 3,596, 3,724, **4,171** |

Qdrant was measured again alone on an idle machine of the kind that [docs/performance.md](../docs/performance.md) uses, with
`--cores 16 --seconds 4`: 4,790, **4,965** and 4,714 at 64 dimensions, and 3,967, **4,557** and 4,519 at 384. So the first
comparison, which put a busy machine's Qdrant beside an idle one's efface, flattered efface. PostgreSQL has not been run again.

PostgreSQL copied 627,000 and 225,000 chunks a second on 6 cores, which is 20,100 and 15,700 with its vector indexes built.
Qdrant loaded 12,800 and 11,200 on 4 cores. The 384-dimension figures are the higher ones because there are half as many
chunks, and because that data needs less search effort ([workload.md](workload.md)).

```sh
python benchmarks/peers/postgres.py --dim 64 --cores 6 --data DIR   # builds and tunes for about 10 minutes, then measures
python benchmarks/peers/postgres.py --dim 64 --seconds 4 --data DIR # only measures
python benchmarks/peers/qdrant.py --dim 64
```

## Choosing PostgreSQL's index

The first guess was IVFFlat everywhere, as it is the usual advice for speed on well-separated clusters. On this data it loses
badly on large tenants. Backend microseconds a search at recall 0.95, 64 dimensions, one connection:

| Design | 534k rows | 31k rows | 768 rows |
| --- | --- | --- | --- |
| Exact scan | 232,000 | not tried | 223 |
| IVFFlat, 2 lists a square root | 5,455 | 691 | 114 |
| IVFFlat, 4 lists a square root | 4,034 | 493 | 117 |
| HNSW, 8 links | 2,260 | 466 | 147 |
| HNSW, 16 links | 3,010 | 680 | 152 |

So the script tries the designs on each band of tenant sizes and keeps the cheapest: HNSW for the largest tenants, IVFFlat
for the smallest, and either in between, where they are within the noise of each other. Each band has its own connections,
so no search pays for a `SET`. Vectors are `halfvec`, which halves the pages and, at 12,800 rows of 64 dimensions, cost the
same as `vector` (541 against 603 us with IVFFlat).

## What was unfair at first

- Each timed run opened new connections, so it paid for page faults on the shared buffers. Connections now last through two
  warm-up runs and all timed ones, and the buffers are filled first.
- A Qdrant shard for every tenant would spare it the tenant filter, but had taken 11 GB before all 1,000 were open, with only
  100,000 chunks. Large tenants keep their own shards and the rest share four.

## What still differs

- In the peers' favour: no replicas, writes, summaries, encryption or erasures; fewer than 100 candidates; closed-loop clients
  that keep every core busy. Qdrant has no network at all.
- Against them: PostgreSQL ran without huge pages, and Qdrant's figure includes its Python binding. `ts_rank` must read every
  matching row, which is most of the cost of keyword search on a large tenant; no other ranking is built in.
