# A search beside updates made a pass over its tenant

**Found by.** A tester (a model), while timing the index with 100 million chunks of one tenant.

**How it showed.** At 130 updates a second, a search by vector took 354 ms in place of 1, and up to 2.8 s. Words and filters fared worse.

**Cause.** A search that overlapped a replacement began again on a copy of a byte for every row.

**Fix.** It begins again on a snapshot, which [an undo log](../undo-log.md) gives at a cost that grows with the changes.
A writer that is paused in a small replacement no longer makes a search `partial`.

**Test.** `tests/index/test_snapshots.py`.

**Cost.** A quarter to half a byte a row. A search with words or a filter that is made singly takes about 35 µs more while its tenant has hidden rows.
The format of the shared memory changes, and no stored format does.
