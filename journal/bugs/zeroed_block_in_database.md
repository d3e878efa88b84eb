# A zeroed block in `log.db` passed its checksum

Found by a tester (a model), with the script `zeroed_block_in_database`.

**How it showed.** The log process failed on the saved state at every start, and never fetched the log again.

**Cause.** The checksum of `cksumvfs` is zero for zeros. SQLite notices such a page in a tree, but not at the end of a long value.
One flipped bit in byte 20 of the file also turned all checks off.

**Fix.** `node/page_checks.py` reports both as a wrong checksum, in either database. Condemning the file when the state does not
decode would have mended only this case.

**Tests.** `test_a_reader_gets_the_right_rows_or_none`, `test_a_node_with_a_zeroed_block_in_its_log_comes_back`.

**Cost.** None beyond that of [the other check](flipped_bit_in_wal_forgets_tombstone.md).
