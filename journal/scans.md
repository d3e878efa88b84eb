# Listing every record exactly once

Nothing could be listed, so nobody could compare an index with its source, answer a request for access, or remove old tickets. A list
has to be right while ranges move between shards and primaries change, and must not hold a loop or keep erased text.

## What a cursor stands on

| Option | Why it was not taken |
| --- | --- |
| A record's number in its shard, as `reembed` uses | A move gives a record a new number in another shard, so a spread repeats or skips records. |
| A list of keys, fixed at the start and held by a node | It dies with that node, and grows with the tenant. |
| The ids in order | No replica keeps them in order, and the cursor would hold an id. |
| **The first eight bytes of the key** | Taken. They choose the shard and never change, so every replica of any owner agrees on the order. |

These were weighed and not built. The cursor is sealed with the tenant's digest, and with the subject's if there is a filter on one, since only
the first page of a scan is written to the audit trail. Logging every page would have cost a log entry for each of a minute's first 60.

The catalog has no order of keys either, but it finds a range of slots in one vectorised pass over two bytes a row. Each step takes as many
slots as should hold 128 records, sorts those keys, and reads them. That pass is the only part of a step that grows with the slice.

## One step a call

A store could fill a whole page, yielding between steps, but would then have to notice a move or a lost trust in the middle. A call that is a
single step passes the gate and the check for moves like any get, and the serving process joins the steps into a page. The store also
writes the JSON, so that the serving process, which carries the searches, only joins bytes.

A get hides a new record until its commit is confirmed. A scan may do that only for a record that no primary can have acknowledged, and
otherwise asks another replica, since a skipped record would never be noticed.

A filter on `meta` could use the index's tags, but a record with no chunks carries none. So each record is read and tested. The earlier test
made the record's tags, with a hash for each byte of a value; the present one compares the values, and a property test holds the two together.

## Figures

Three nodes, the command and a neighbour that searches and gets shared three cores of a busy machine. Records had four chunks of 130 bytes and 64 dimensions.

| `efface export` of 100,000 records, twice | records a second | the neighbour's p99 |
| --- | --- | --- |
| with vectors | 20,000 and 22,100 | 8 ms |
| without | 28,700 and 28,700 | 7 ms |
| without, under a range on `meta` | 24,800 and 28,600 | 9 ms |
