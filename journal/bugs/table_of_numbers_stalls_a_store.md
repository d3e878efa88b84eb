# A table of short numbers stalled a store

Found by a tester (a model).

**How it showed.** Tagging one record of 4 MiB held the store's loop for seconds if each chunk had one phone number among short numbers.
The estimate of its effort missed that work, so a batch of smaller such records was not cut into steps for it either.

| 64 chunks of 64 KB, one run each on a busy machine | Before numbers were tagged | With the bug | Now |
| --- | --- | --- | --- |
| `77 777.7,` | 40 ms | 2,184 ms, estimated at 1 ms | 60 ms |
| Digits between escaped tabs | 52 ms | 3,952 ms | 77 ms |

**Cause.** Only long numbers were counted, but once a text has one, all of its numbers are read.

**Fix.** Such a text counts by all of its digits. A record with over about 115,000 of them is parsed a chunk at a time when a preview first needs it, as
one with too many addresses is.

**Left.** The slowest record that was found takes about 0.5 s, as the slowest one of links already did.

**Tests.** `tests/base/test_near.py`.
