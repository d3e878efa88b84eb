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

Three nodes, the command, and a neighbour that searched and got records shared three cores of a busy machine. The tenant was on one shard,
and a record had four chunks of 130 bytes. The aim was 20,000 records a second, with the neighbour's p99 under 50 ms. Exports ran twice.

| `efface export`, records a second | with vectors | without | the neighbour's p99, at worst |
| --- | --- | --- | --- |
| one scan: 100,000 records of 64 dimensions | 20,000 and 22,100 | 28,700 and 28,700 | 8 ms |
| one scan: 50,000 of 384 | 9,300 and 10,500 | 18,200 and 20,900 | 15 ms |
| four parts: 100,000 of 64 | 43,400 and 44,500 | 56,200 and 61,300 | 17 ms |
| four parts: 500,000 of 64 | 43,500 and 43,900 | 55,000 and 62,900 | 24 ms |
| four parts: 50,000 of 384 | 16,800 and 17,100 | 30,600 and 31,500 | 28 ms |

The first design fetched one page ahead and was thought enough. But the store and the client's decoding still took turns, so a scan
gained `parts`. With vectors of 384 dimensions it misses the aim on these cores, at 140 MB of JSON a second. A range on `meta` costs about a tenth.

| `efface expire`, one run each | `--dry-run` | deleting | the neighbour's p99 for a search and a get |
| --- | --- | --- | --- |
| 25,000 records | 48,400 | 5,100 | 19 and 41 ms |
| 100,000 records | 46,700 | 4,700 | 20 and 68 ms |

Expiry misses the aim by four times, and the scan is not the cause. For each record the primary's store spent 154 us of CPU and each follower's 65, so
one shard cannot pass about 6,500 a second until a deletion is cheaper in the write path.
