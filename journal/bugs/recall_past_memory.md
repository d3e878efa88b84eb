# Recall fell to 0.72 past `index_memory_mb`

**Found by.** A tester (a model), with the script `recall_past_memory`.

**How it showed.** Vectors with a mean cosine of 0.83, on disk.

**Cause.** Only the best `candidates` estimates were read, however many lay within the codes' error.

**Fix.** Rows are read until no estimate can reach the answer, up to 32,768. Past that the reply is `partial`: with no
bound, one search would read a whole tenant on a serving process's loop. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** 14 ms for that data, against 1.8. The first bound, 8,192, gave a recall@10 of 0.94 in silence for 20,000 rows with a
mean cosine of 0.95 (`test_recall_holds_on_disk_where_all_vectors_are_nearly_alike`). Such a search now reads them all. One that
reaches the bound does so twice, and is not cached. Each serving process has 1 MB more of scratch memory.
