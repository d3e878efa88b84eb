# Serving searches in overload

## The problem

Offered 1.5 times its capacity in cheap searches, a serving process served about a third of that capacity, and on a shared core a tenth or less. There were four causes.

| Cause | Cure |
| --- | --- |
| A backlog turned prepared searches off, which made each dearer and fed the backlog | They stay prepared. Each waits for its tenant's turn, and those whose turn has come make a run |
| A refusal costs about 30 µs over plain HTTP and 15 on a stream, where a search costs 50 to 60. To keep 85% at 1.5 times the capacity it may cost 23% of a search | Over plain HTTP, refusals past a rate are sent late. On a stream, most are made on arrival |
| The queue timed work by the clock. A wait for a core made every tenant of a batch seem dear, so their searches ran singly | Costs are CPU time |
| A process that shares its core finds all work late. It refused it all, and stood idle | 10 ms of work is kept, for up to 100 ms |

## Numbers

One node with one serving process, 400,000 chunks of 64 dimensions in 100 tenants, and no TLS. **The machine was crowded** (a load of 60 to 130 on 32 cores): the same code
served 14,000 and 18,000 searches a second within a minute. Old and new alternated. Most cells are single runs of 3 s, so only large differences mean anything.

Each step on top of the last, on a whole core. Plain HTTP with 3,000 to 3,900 connections, and 24,000 to 30,000 searches offered a second. With 240 connections, which leaves no backlog, it served 14,000 to 18,700.

| | Served a second |
| --- | --- |
| 0.4.0 | 5,600 to 6,500, at a median of 120 to 150 ms |
| Prepared in a backlog | 11,000 |
| And late refusals | 12,800 to 15,700, and once 20,200, at a median of 20 ms |

On a third of a core, beside two processes that spin, with `experiments/benchmarks/search_path.py`. Other load sometimes cut that to a fifth, as in the starred cells.

| Served of those offered | Stream, 4,500 | Stream, 7,000 | Plain, 4,500 | Plain, 7,000 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2,708 | 698* | 377* | 191* |
| The first three cures | 4,423 | 2,509* | 3,808 | 1,384* |
| All four | 4,503 | 4,962 and 6,277 | 3,923 | 4,809 and 5,728 |

With the first two cures only, it served 240 to 1,450 of 4,000 to 10,000 there. The gain of refusing on arrival could not be told apart.

Dear searches (`candidates` of 1,000, about 0.4 ms) beside cheap ones, on a whole core, with the first two cures:

| Offered a second | 0.4.0 served | New |
| --- | --- | --- |
| 22,000 cheap of one tenant, and 200 dear of another | 3,300 and 131, with 71 dear refused | 16,760 and 175, with no dear refused. The rest found no free connection |
| 3,700 dear of one tenant, and 2,000 cheap of 90 others | 2,137 and all | 2,714 and all |
| 1,900 dear of one, and 11,000 cheap of 90 others | 338 to 959, and nearly all | 337 to 741, and nearly all |

## What lost

- *Admitting runs by the room that is left, and refusing the rest on arrival.* In a trial it served 1.6 to 2.8 times as many as 0.4.0. But by its code each run is a new tenant to the queue,
  so runs that never cease would pass every tenant that has had its share.
- *Sending refusals faster while searches hardly wait,* so that more connections bring work. Refusals rose from 1,100 to 2,800 a second, and no more were served.

## The cost

No server can refuse at once and keep its capacity if a refusal costs half a search. So a client of plain HTTP that does not back off waits up to 1.5 s for a 429, and runs out of connections.
If it queues its own searches, all its tenants then wait in that queue: the benchmark's median was 2 s at 1.5 times the capacity. Clients with connections of their own are not slowed.
The first 256 refusals, and then 500 a second, are still sent at once.
