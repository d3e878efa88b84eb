# Recall fell to 0.72 past `index_memory_mb`

**Found by.** A tester (a model), with the script `recall_past_memory`.

**How it showed.** Vectors with a mean cosine of 0.83, on disk.

**Cause.** Only the best `candidates` estimates were read, however many lay within the codes' error.

**Fix.** Rows are read until no estimate can reach the answer, up to 8,192. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** 14 ms for that data, against 1.8. At a mean cosine of 0.95 the bound is reached, and recall@10 on disk is 0.94.
