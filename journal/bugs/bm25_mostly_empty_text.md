# BM25 was nine times too high among empty chunks

**Found by.** A tester (a model), with the script `bm25_mostly_empty_text`.

**How it showed.** With 999 of 1,000 chunks empty, the other scored 0.147 and not 0.0159.

**Cause.** The cost of a word's length was capped, so that an integer could not overflow.

**Fix.** The cap is on that integer itself.

**Test.** `test_scores_are_bm25_where_nearly_every_chunk_has_no_words` in `tests/index/test_words.py`.

**Cost.** Nothing that was measured.
