# The catalog's table

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [catalog.md](../catalog.md) or rewrote there.

# The catalog's table

Heads were first Python objects, then rows in C, and are now rows in arrays that Python owns. The last step is
at the end.

## Without C

The table was 1,138 lines of C that allocated, kept state and decided what is dead. It also took one head a call, and a
start that must pass 4.2 million records in 25 s has about 5 µs for each.

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| From key to row | Chains. A new entry needs no probing, and a column is linked by one sort | Sorted columns: each insert moves the column or needs a second level, and a single look-up is 22 steps. Not built |
| Memory | `bytearray` and `array`, which grow in place and give one value quickly; numpy sees them through views that last one call | numpy's own arrays grow by copying, and single values come slowly |
| From subject to rows | A scan of one 32-bit id a row | A list for each subject: 8 more bytes a record, and upkeep in every write |
| One key or many | Both, held to one model by the same test | Columns alone: a call costs 130 to 210 µs for ten heads, and summaries come one at a time |

`python benchmarks/catalog.py [RECORDS]`, old and new one after the other, one pair at each size. The machine's load was 50 on
32 cores, which at least doubles every figure.

| µs | 100,000 records: C | Python | 4.2 million: C | Python |
| --- | --- | --- | --- | --- |
| Enter a head, singly | 2.5 | 7.0 | 3.4 | 9.3 |
| Enter a head, 8,192 at once | | **0.5** | | **0.9** |
| A head by its key | 1.5 | 2.6 | 2.8 | 6.3 |
| Versions of 200 keys | 27 | 105 | 89 | 198 |
| Is any of 200 numbers dead? | 6 | 24 | 29 | 49 |
| Find and hide a person | 9 | 78 | 22 | 1,980 |
| Find 1,000 people at once | 1,500 | 1,800 | 5,000 | 83,000 |
| Bytes a record | 87.9 | **80.7** | 88.6 | **81.4** |

- Single calls are two to three times as dear, and one person in a full shard costs 2 ms. Callers with many keys or targets ask once.
- Doubling the chains visits every row. The last time, on the way to 4.2 million, held the loop for 0.46 s on that machine.
  A start reserves them once.
- A subject's digest stays in memory until the next start, even when no row names it. Nothing then points to it, and
  counting its rows would cost every write.
- Wrong guess: that the first run's step of 78 ms was a rehash. It went with `numpy.unique`, which imports `numpy.ma` at its
  first call. `heads.distinct` sorts and compares.

## Growing the key index a few chains at a time

A load of 43 million records into one slice failed at about 33 million, with too few replicas in sync. Measured apart, the
index of keys held its process for 4 s when it doubled there, and 2 s of silence drops a replica. It now grows by linear
hashing, 16,384 chains at a time. Adding 9 million keys in calls of 2,500, once each on a busy machine:

| | Slowest call | All calls | One look-up |
| --- | --- | --- | --- |
| Doubling | 1,030 ms | 4.4 s | 1.8 µs |
| **Linear hashing** | 7 ms | 4.1 s | 2.0 µs |

The load of 43 million has not been run again, so it is not shown that this was its only cause.
