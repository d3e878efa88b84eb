# Retention that reaches answers

**The problem.** In a trial on real support messages, `expire` deleted 2,502 records, and all 147 stored answers that quoted
them were still served. A deletion with `redact` took them, but left one permanent erasure for each record. There was no schedule.

## Telling old answers from new ones

A record may be written again a moment after its deletion. The cascade must still run, and must spare what is posted afterwards.
Lineage names a record by a number that outlasts its revival, so it cannot tell the two kinds apart. These options were argued, and
only the last was built.

| Option | Why not |
| --- | --- |
| Cascade before the reply | A deletion would depend on the tenant's first shard, and one record may have 100,000 answers. |
| A new number at each revival | Artifacts that name the old one would lack an ancestor, and erasures would miss them. |
| Each artifact notes which deletions it has followed | It must inherit that along every path, which costs each post a walk of its ancestors. |
| **A mark on the record, and no post while a revived record has one** | Chosen. A post pays one look at an empty field. Only one that meets such a record waits, for its sweep. |

The mark is `Cascade(version, is_unswept, is_untold)`. Each shard keeps its own in its remote record, and sweeps once for each
version. The version is also in the deletion's fact, so a replay marks the record again. Cases that needed more:

- **A marker that is deleted again** takes a new version, since shards describe only records whose version differs.
- **A post that has heard that the record lives** may not have made its remote record yet, so the shard would find nothing to mark.
  It first waits for the posts that are under way.
- **A give-up of the first shard** can bring back an old version of an answer that the sweep never met, since a later post had other parents.
  That shard now asks about all of its remote records, as it did only if it had recipes.
- **A summary's content goes at once,** where a plain deletion serves it until the rebuild. With no worker it would be served for ever,
  and an answer that cited it after the sweep would keep the text.

The report of edits could have carried the mark, but it comes only every 300 s by default.

## The run

It lies at each shard's primary, and deletes through the same plan as a client's write, so that the order of events, the facts and
outside rows need nothing new. It reads records in the order of their numbers, which is about that of the files, where a scan goes by key.
The index could find the due ones by a range, but `skipped` needs every record, and the index compares spellings where a rule needs moments.

The time is the highest that a majority of the voters' clocks have reached. The lowest of all answers would let one clock in 1970 stop
retention. An artifact bears its primary's time, but never one before the last on which the voters agreed.

A night's counts go to the log 256 tenants at a time, at about 25 bytes each.

## What it costs

`benchmarks/retention.py` through the Python client, with three nodes on four cores of a crowded machine, once each. A tenth of the
records are due. One client searched the tenant meanwhile, with a p99 of 7 to 8 ms when nothing ran.

| Work | Seconds | Searches' p99, ms |
| --- | --- | --- |
| A million records on one shard: a dry run | 17 | 5.9 |
| A run that deletes 100,000 | 90 | 8.8 |
| From its end until the last of 10,000 answers has gone | 1.3 | 5.8 |
| A run with nothing due | 15 | 7.3 |
| 10,000 tenants of ten records: all their `PUT`s, 64 at a time | 9 | 46 |
| Their night, until a sample of their answers has gone | 47 | 12 |

Judging costs about 16 µs a record, and a deletion with its cascade 0.75 ms over all replicas. A marker is stored three or four times: when it is
deleted, swept, told and reported. `artifacts_after_days` was timed only with nothing due.

With 50,000 tenants of four records, one of them due (`benchmarks/many_tenants.py`, under [these conditions](requests.md#costs)), all `PUT`s took 49 s and 105 s of CPU.
The night took 570 s and 653 s of CPU, until a sample had its counts. That is 13 ms of CPU a tenant, against 14 with 500 tenants, so it is linear. Its summaries follow, and were not timed.

In the random schedules, two planted mistakes were each caught by both seeds tried: no sweep, and no wait before a post.
