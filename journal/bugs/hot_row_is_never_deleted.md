# A row that was often updated was never deleted

Found by a tester (a model), with the script `hot_row_is_never_deleted`.

**How it showed.** A counter in her row changed 200 times a second, and the erasure still waited after 40 s.

**Cause.** A deletion needed the `xmin` that was read before the cluster was asked.

**Fix.** It compares the row's lineage and keys, which are all that an erasure's verdict rests on. A deletion's
[needs more](purger_deletes_republished_row.md).

**Test.** `test_a_change_of_another_column_stops_neither_a_label_nor_a_deletion`.

**Cost.** Labels and deletions send those fields back to the server.
