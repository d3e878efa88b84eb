# A filter that dropped the nearest rows gave a wrong top ten

**Found by.** A tester (a model), with the script `filter_wrong_top_ten`.

**How it showed.** Recall@10 was 0.06 to 0.08 with a filter that kept four rows in five.

**Cause.** The scan stopped by the best centroid, whose rows the filter dropped.

**Fix.** The best centroid counts for only so much more than the k-th row that was found. That needs no knowledge of why its
rows are missing, so it holds for hidden rows too. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.
`test_recall_holds_while_the_nearest_rows_are_hidden` is beside it.

**Cost.** Such a search scans most of the slice.
