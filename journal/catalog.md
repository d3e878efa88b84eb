# The catalog's table

Heads were first Python objects, then rows in C, and are now rows in arrays that Python owns. The last step is
under [Without C](#without-c).

## The problem

Lineage took 27 bytes a chunk in memory against a budget of 12, and 20 of them were there with no summary at all: the
integers, lists and dictionaries around heads that were Python objects ([big-shard.md](big-shard.md)). The same objects
made hiding cost a dozen dictionary operations a record, and made each page of a comparison walk every head.

## Options

Callers ask for one head at a time, in loops, so the cost of one call decided.

| Option | One call | Beside a busy Python thread | Outcome |
| --- | --- | --- | --- |
| Objects in dictionaries | 0.03 us | | 27 bytes a chunk |
| A C library through cffi, as the index is | 0.15 us for `strlen`, and 0.07 more to make a head | 54 us, since each call gives up the GIL | Not built |
| Arrays probed from Python | | | Not built: the probe loop and ten reads would be interpreted |
| **An extension type** | 0.16 us with the head made, 0.02 for `in` | 0.7 us | Built: `columns/` |

Verification runs Python in threads beside the event loop, so the third column is a real case. The build needs no Python
headers, and still does not: `stable_abi.h` declares the few stable names used. Its constants and sizes were compared with
Python 3.11's headers, and one binary passed the table's tests on 3.11, 3.12 and 3.13. The tests also passed under
AddressSanitizer and UBSan.

## The layout

| Part | Bytes | Lineage? |
| --- | --- | --- |
| A row: key, stamp, version, chunks, kind, and its place on the shelf | 56 a record | No: writes, reads and replication need them |
| Finding a row by key, and by a range of keys | about 9 a record | No |
| In the row, where its number and its subjects are | 8 a record | Yes |
| Pages of 64 numbers: each one's row, and bits for alive and dead | about 5 a record | Yes |
| Each subject's digest, once, and a list of its rows | about 7 a record | Yes |
| The reverse index of summaries ([lineage-encoding.md](lineage-encoding.md)) | 16 to 23 a record | Yes |

- The catalog and the shelf share one table. A second would cost each stand-in its key and slot again.
- A row's place is not its number. A copy arrives in the order of buckets and a load newest first, so the holes would be
  whole rows.
- A row that loses a subject stays in that subject's list until half of the list is stale. A chain through the rows would
  be about 1.5 bytes a record smaller, by arithmetic, and quadratic to empty for a subject with many records.
- Past 8,192 keys each bucket has its own slots. One table ordered by bucket would also list a bucket quickly, but a copy
  fills it bucket by bucket, which would put all early keys into one run.
- If memory runs out, the process ends. Half of a change in the table could let an erasure miss a record.

## Results

`python benchmarks/slices.py`, 0.1.0 and the new code side by side, in CPU time on a machine with a load average of 40 to
70 on 32 cores. One pair each. The new code also had changes to the index, which account for about half of what remained
in the process: with the rows alone, the first row was 68.

| 4 million chunks | 1,000 tenants: 0.1.0 | now | One tenant: 0.1.0 | now |
| --- | --- | --- | --- | --- |
| Bytes a chunk in the store process, outside the shared index | 143 | 33 | 143 | 37 |
| us to admit a record, index included | 23.6 | 20.9 | 24.8 | 20.0 |
| us to load a record | 31.2 | 26.7 | 40.4 | 31.4 |
| ms to hide 66,726 or 100,000 records | 560 | 100 | 1,053 | 186 |
| ms to purge them | 1,627 | 1,204 | 4,877 | 4,826 |

- A record with a phrase to suggest still takes Python work to hide: 100,000 took 0.59 s, from 1.26. Phrases also take
  about 100 bytes a chunk when most are distinct.
- Storing a stand-in fell from 8.5 to 5.1 us. Entering it is 1.5 of those, so a second, bulk way in was not built.
- For the same reason heads are not loaded in bulk. At 384 dimensions they are 4% of a load's profile; the rest is
  decrypting, adding to the index and waiting for training. A restart of 16.7 million chunks was not timed again.
- On one real node with 4 million chunks, a call that erased 8,000 people held a neighbour's read up for 0.20 s, from
  1.05. The store's private memory fell from 548 to 192 MB, but the node's only from 750 to 722 bytes a chunk, since the
  shared index had 236 MB more resident in that run.

Wrong guess: that native code would be faster than a set anywhere. The door first judged a summary by visiting the row of
each of its numbers, and one person's purge went from 30 to 50 ms. With bits in the pages, and profiled over ten people,
it is within a tenth of 0.1.0.

## Comparing replicas

Listing one bucket alone was not enough. 200 keys that differ touch half of the 256 buckets, so half of all marks were
still sent. Now the primary first sends a fingerprint for each cell of 16 to 32 keys of those buckets, worked out on
demand, and only the marks of differing cells come back.

| `python benchmarks/comparison.py`: keys that differ, of 4 million | 0.1.0: CPU s of both ends, MB | Now |
| --- | --- | --- |
| 1 | 1.1, 0.43 | 0.007, 0.01 |
| 200 | 31, 60 | 0.76, 0.85 |
| 10,000 | 62, 108 | 1.5, 9.1 |

Keeping the cells' fingerprints up to date would save that scan, and cost a cache miss for every write.

## What still misses

A tenant on 16 shards takes 35 bytes a chunk in memory and 40 on disk. A stand-in is about 100 bytes in memory, of which
its key alone would be a third of the budget, and a slot and a sealed frame on disk. Only summaries kept beside their
records would avoid stand-ins: see [lineage-placement.md](lineage-placement.md).

## Without C

The table was 1,138 lines of C that allocated, kept state and decided what is dead. It also took one head a call, and a
start that must pass 4.2 million records in 25 s has about 5 µs for each.

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| From key to row | Chains. A new entry needs no probing, and a column is linked by one sort | Sorted columns: each insert moves the column or needs a second level, and a single look-up is 22 steps. Not built |
| Memory | `bytearray` and `array`, which grow in place and give one value quickly; numpy sees them through views that last one call | numpy's own arrays grow by copying, and single values come slowly |
| From subject to rows | A scan of one 32-bit id a row | A list for each subject: 8 more bytes a record, and upkeep in every write |
| One key or many | Both, held to one model by the same test | Columns alone: a call costs 130 to 210 µs for ten heads, and summaries come one at a time |

`python experiments/benchmarks/catalog.py [RECORDS]`, old and new one after the other, one pair at each size. The machine's load was 50 on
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
- At first a subject's digest and a record's number stayed in memory until the next start, which is 28 bytes for each expired ticket of a new person.
  A byte now counts each subject's rows, and empty pages of numbers go. A subject that has had 255 rows at once stays.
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
