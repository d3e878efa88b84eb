# Deep backlogs

## The problem

Six hours of the target's writes are 43 million chunks. Every waiting job had an entry in two dictionaries on each replica,
and in three more on the primary, which made them all in one step at the start of its term. After 2 s of silence another
replica took over and met the same work. A tenant's leaving was one such step too. And jobs went first in, first out, so a
new ticket had no vector until the whole import had.

## A record that waits is one bit

A record's only job is `embed`, and records are numbered densely. So the catalog keeps a bit for each number, in Python
integers of 1,024 bits, and the native table takes a job with no name to be `embed`. A primary copies the pages, and a
record gets an entry of its own only when its turn comes. Artifacts keep their entries, since each has several in the
catalog anyway, and a new primary takes them up 256 at a time.

A catalog and a queue in one process, one run each, on a busy machine:

| | Before, 4 million | After, 4 million | After, 43 million |
| --- | --- | --- | --- |
| Resident bytes a job on each replica | 212 | 0.17 | 0.20 |
| More on the primary | 271 | 0.10 | 0.09 |
| CPU to start a term | 26 s | 2 ms | 47 ms |
| CPU for the queue to drop the tenant | 7.0 s | 0.2 ms | 6 ms |

That is for an import, whose numbers are consecutive. A waiting record that is alone in its page costs the whole page.

`experiments/benchmarks/backlog.py` has three real nodes on four shared cores, with the backlog and a neighbour on one shard. One run each:

| | 100,000 jobs | 4 million |
| --- | --- | --- |
| A new write is found by its vector, before and after the failover | 0.03 s, 0.02 s | 0.02 s, 0.02 s |
| The neighbour's longest write when the primary is killed | 2.2 s, one failover | 2.1 s, one failover |
| The same when the tenant leaves | 0.02 s | 0.02 s |

No cluster has been run with 43 million. That its failover is as short is inferred from the first table.

Only starting a term in steps would have ended the failovers, but not the memory, and a new write would have waited for the
steps. A sweep over all numbers needs no bits, but reads every head to find a few. Neither was built.

## Which job is next

These were weighed on paper, and only the last was built.

| Order | Verdict |
| --- | --- |
| Oldest first among those younger than 60 s | The end of an import fills that minute, and a ticket is served at the last moment, if at all |
| Newest first | Right once the import has ended. While it runs, its next batch buries the ticket |
| Half of the turns for new writes | Live writes may then need only half of the workers |
| **Seven turns in eight for the smallest writes, newest first; the eighth for the oldest** | Chosen. Size is the one thing that tells a ticket from an import |

Every replica remembers the newest 32,000 to 65,000 waiting records of each of six sizes, at 8 bytes each, so a failover
buries none. The first version began to favour new writes when the oldest job was 5 s old. A new primary knows no ages, so
it served the import for 5 s; now more than 256 waiting records count as being behind too.

Known limits:

- A replica that has restarted knows the order of its files, and not the sizes of the writes. A ticket that an import had
  buried just before is then treated as a part of it.
- A write in a batch as large as a running import's cannot be told from it.
- Builds, and the embedding of artifacts, stay first in, first out.
- Ages start again with each primary.

## Finished and failed jobs

A finished lease was kept until it would have ended, so that a result handed in twice got the same answer: 790 bytes each.
All that the answer needs is a status and a version, which are now 8 bytes in an array, and stale timers are dropped when
they outnumber the rest. A test holds the queue and those arrays to 24 bytes a job. The token
cannot carry the answer, since a build's version is not known when its token is made.

A worker that fails every job would still have brought the whole backlog into memory, a lease at a time. So beyond 4,096
for a tenant, records that come back become bits again, and lose their strikes. That only delays a verdict.

## With the catalog's table in Python

With the catalog in Python's own arrays, on three shared cores, 4 million gave the same: 0.03 and 0.02 s, 2.1 s with one
failover, and 0.02 s.

No cluster has reached 43 million. One try, with all of them in one slice and the files on tmpfs, ended after 25 minutes of
loading with "too few replicas in sync", at about 33 million by the size of its files. Its logs were not kept. The likely cause
is that the catalog's index of keys doubles in one step, on all replicas at once. A catalog alone, on a busy core, stood still
for 0.8 s at 4.1 million keys, 1.7 s at 8.2 and 16.4 million, and 4.0 s at 32.8 million. With 43 million waiting it took
38 ms to start a term and 5 ms to drop the tenant.
