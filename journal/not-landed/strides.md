# Heavy calls, in strides

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

Work on a store's loop was cut by items and request bytes. A kilobyte of vectors takes two microseconds, and one of Chinese text or
of `meta` keys five hundred; a small update may stand for a record of a megabyte. Single lawful calls got 503, set off
failovers, and held a neighbour's writes for 4 to 12 s.

## The rules

- **Weigh by time.** `engine/steps.py` estimates each item's cost, and a step is about 8 ms. A plan also counts the records that it
  reads, and ends early. An estimate, unlike a clock, lets the simulation repeat itself.
- **One stride at a time, and a rest after a long one** (`base/strides.py`). Yielding once between steps was not enough, since a
  tombstone or a small write needs several turns and met a step in each. No queue for tombstones was built: they are applied in
  the turns between strides.
- **Parse in the server, a few chunks at a time,** and send a large call to its primary in pieces, each with its own time limit.
  The writes of one id stay in one piece, or the first would fence the next.
- **Decode a long body in parts** (`server/http/piecemeal.py`). Each part is a body of its own, so no check exists twice.
- **Updates of one record fold** into a `Revision`, at the cost of their own size.
- **Previews count on columns.** A record with over 32 subjects has them sent once, not for each target.

## Results

`python benchmarks/neighbours.py`: three nodes and one shard on four cores, at a load of 20 to 110 on the machine's 32. The
neighbour writes, finds, erases and looks again five times a second. Its longest write is given, for each run of the final rules.

| | Before | Now | Limit |
| --- | --- | --- | --- |
| 1,000 updates of a record with 50,000 subjects | 503, 5 failovers, 7.9 s | 0.23 s | 0.75 s |
| 57 MB of Chinese text | 503, 11.8 s | **1.9, 2.3, 1.8, 1.8 s** | 1.5 s |
| 900 records of 7,000 `meta` keys | 503, 7.9 s; an erasure took 4 s | 0.09, 0.12 s | 1.5 s |
| A million phrases | 4.3 s | 0.33, 0.63 s | 1.5 s |
| A person with 500,000 records: preview; a page | 1.2 s; 1.6 s | 0.03 to 0.05 s; 0.03 to 0.07 s | 0.75 s |
| Her erasure | 1.6 s | **0.93 s**; 0.75, 0.58 s once the reverse index took a column | 0.75 s |
| A preview of 3,000 people who share a record | 503, 2,744 MB | 0.03 s, 3 MB | 300 MB |
| 12 MB of tickets, updated and erased from for 200 s, two minutes later | Not run again; 340 MB of 11 when it was found | 16 MB, and 103 at most | Three times |
| Ten scrapes of the metrics with 50,000 tenants | Not run again; 0.45 s for one when it was found | 0.38 s | 0.75 s |

No search of the neighbour's failed in any run, and there was no failover.

## What is left

- A record enters the index in one step. With 4 MiB of Chinese that is 2.7 million postings, and sorting them takes 0.2 to 0.6 s, on the
  primary and then on the backups. A neighbour's write may wait for both. The run could stay open until a thread had sorted it. Such a record is also parsed in one step when a job gives it its vectors.
- An erasure hides in one step, since a search may not start before it ends. For 500,000 records her own tenant's
  searches may be refused meanwhile.
- The `meta` batch takes 50 s, nearly all of it in the server, which hashes 25 million tags.
- Yielding between slices alone made a scrape of 50,000 take longer than it waits, so each slice's lineage bytes are kept until
  it changes. What the neighbour's 0.38 s was spent on was not found.
- While 1,000 updates a second were being compacted, at a load of 100, one write of the neighbour's took 1.3 s.

Wrong turn: looking up all of a step's heads at once. A thousand updates of one record made a thousand copies of its 800 KB of subjects,
760 MB in all, and the neighbour waited 0.7 to 1.0 s. The benchmark's column for memory showed it.
