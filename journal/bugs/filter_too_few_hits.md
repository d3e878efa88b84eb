# A filtered search for 100 hits got 34

**Found by.** A tester (a model), with the script `filter_too_few_hits`.

**How it showed.** 23,967 rows matched, and the reply was not `partial`.

**Cause.** The stopping rule asked only for the tenth best row.

**Fix.** It asks for the k-th, and does not stop while there is none. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** Searches for many hits go farther.
