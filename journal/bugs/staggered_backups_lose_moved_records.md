# Records that moved between two backups were missing, with no error

**Found by** a tester (a model), with the script `staggered_backups_lose_moved_records`.

**How it showed.** A tenant spread while its nodes were backed up one after another. The restore went through without
half of its older records.

**Cause.** The restore asked for a whole copy of each shard. That of the new shard was from before the move, and that of
the old one from after it.

**Fix.** `folders/coverage.py` asks it of each range of keys: some whole copy must have owned the range, or be older
than the tenant, or a whole snapshot must be newer than some copy. Otherwise the shard must be given up. The printed
time is the earliest over all ranges.

**Test.** `test_a_range_that_moved_between_two_backups_must_be_given_up`, and
`test_a_restore_has_all_that_its_inputs_held` against a model.

**Cost.** Such a set of backups needs `--give-up`.
