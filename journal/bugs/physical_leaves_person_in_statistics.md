# `physical` left a person in an index's statistics

Found by a tester (a model), with the script `physical_leaves_person_in_statistics`.

**How it showed.** `pg_stats` returned her address after a `physical` receipt.

**Cause.** ANALYZE keeps the samples of an index that has become empty, and of a column with no target.

**Fix.** The level is then `logical`.

**Test.** `test_files_are_not_called_reclaimed_while_old_samples_stay`.

**Cost.** None.
