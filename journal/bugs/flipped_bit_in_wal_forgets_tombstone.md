# One flipped bit in `log.db-wal` made a node forget a tombstone

Found by a tester (a model), with the script `flipped_bit_in_wal_forgets_tombstone`.

**How it showed.** A primary stored and served a late write for a person whose erasure was complete.

**Cause.** `cksumvfs` checks only the main file. SQLite looks at a frame's own checksum only when it opens the write-ahead log
after a crash. A checkpoint then copied the damaged page under a new, valid checksum.

Reading the code showed a second case. After a checkpoint the frames stayed valid until the next write. After a crash, SQLite
takes them up to the first damaged one, and lays those old pages over the newer file.

**Options.** A checkpoint after each tombstone only shortens the window, and costs each erasure an `fsync`. A checksum in each
row misses a damaged inner page, which hides the row. Truncating the file at each checkpoint gives away room that a full disk needs.

**Fix.** `node/page_checks.py` is a layer under SQLite that checks each frame against SQLite's own checksum at every read, also a
checkpoint's. No format changes. After a whole checkpoint, one empty write begins the write-ahead log again.

**Two more cases** are in [damaged_wal_index_is_believed](damaged_wal_index_is_believed.md).

**Tests.** `tests/node/test_databases.py`, and `test_a_flipped_bit_in_the_write_ahead_log_lets_no_erased_person_back`.

**Cost.** Each page that SQLite reads or writes passes through Python. A commit of one row takes 33 µs of CPU, up from 25, and the first
look-up after it 44, up from 15.
