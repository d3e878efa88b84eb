# The purger deleted a row that was published again

Found by a tester (a model), with the scripts `purger_deletes_republished_row` and `purger_deletes_republished_entry`.

**How it showed.** In a store with no revisions, a deleted record was published again during a sweep. `publish` returned
true, and the purger deleted the new row. The second look also counted such rows as erased ones.

**Cause.** A deletion compared only lineage and keys, and a deleted record keeps its key. Valkey always did so, and
PostgreSQL since [the fix for often updated rows](hot_row_is_never_deleted.md).

**Fix.** Only a row that an erasure or redaction covers goes by lineage and keys, and is sought by the second look. One
that only a deletion condemns must still have the version that was read before the verdict. That is `xmin` in PostgreSQL.
In Valkey it is a digest of the whole hash, to which `put` adds a random field. Pages leave that digest out, since it
reads all content, so such an entry is read and judged once more.

**Test.** `test_a_row_that_is_published_again_during_a_sweep_stays`.

**Cost.** About 30 bytes in each Valkey entry, and `HGETALL` for the purger. It made
[a busy row a fault](hot_deleted_row_holds_erasures.md), and missed a Valkey entry that was published again without `put`,
until [keys came to name lives](../lives-of-rows.md).
