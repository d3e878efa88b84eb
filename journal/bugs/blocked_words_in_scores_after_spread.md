# A blocked person's words showed in scores after a spread

**Found by.** A tester (a model), with the script `blocked_words_in_scores_after_spread`.

**How it showed.** Until the purge, a bystander's score showed that she had used a word: 2.2 against 3.3.

**Cause.** Hidden rows counted for BM25 until an erasure told the index otherwise. The shard that her ticket had left still
had its hidden rows, and no tombstone reached it.

**Fix.** No hidden row ever counts. The index sets the flag itself, from its count of hidden rows, so there is no call to
forget.

**Test.** `test_no_hidden_row_counts_for_a_score` in `tests/index/test_words.py`.

**Cost.** A keyword search takes about twice as long from an update until the next purge or sweep, as it did from an
erasure.
