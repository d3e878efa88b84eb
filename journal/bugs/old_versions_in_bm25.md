# Old versions of a record counted for BM25

**Found by.** A tester (a model), with the script `old_versions_in_bm25`.

**How it showed.** After 60 edits of one ticket, the best hit was not in the top ten.

**Cause.** Hidden rows counted until an erasure.

**Fix.** That of [blocked_words_in_scores_after_spread](blocked_words_in_scores_after_spread.md).

**Test.** `test_no_hidden_row_counts_for_a_score` in `tests/index/test_words.py`.

**Cost.** As there.
