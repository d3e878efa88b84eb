# The best hit was lost beside 30,000 copies of one vector

**Found by.** A tester (a model), with the script `best_hit_lost_beside_duplicates`.

**How it showed.** 4 to 9 of 50 records were not found by their own vector.

**Cause.** When the list of candidates was full of ties, half of it was cut off by position.

**Fix.** A full list is scored and emptied, and the true scores raise the floor. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** Such a search scores every copy: 1.8 ms for 30,000, against 0.8.
