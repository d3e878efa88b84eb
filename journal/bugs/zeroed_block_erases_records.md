# Records in a zeroed block of a plain snapshot counted as erased

Found by a tester (a model), with the script `zeroed_block_erases_records`.

**How it showed.** With `encrypt=false`, a restore lost 23 records, reported 2, and refused the rest as `erased` for ever.

**Cause.** A purge zeroes a frame before it takes the row's key. So a frame of zeros whose key was held counted as erased.

**Options.** The log's tombstones can explain some zeroed frames, but not those of artifacts or of records that gained the person later.

**Fix.** A purge ends the zeros with a mark. Zeros with no mark, and a key, are damage: they are reported, and not loaded.

**Test.** `test_records_in_a_zeroed_block_of_a_snapshot_can_be_written_again`.

**Cost.** A row that an earlier release zeroed, and whose key the bundle still has, is reported as damaged. That takes a crash
during that purge, or an old copy of the bundle. The row stays erased.
