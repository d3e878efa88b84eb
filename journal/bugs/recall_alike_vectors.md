# Recall fell to 0.79 on vectors that are much alike

**Found by.** A tester (a model), with the script `recall_alike_vectors`.

**How it showed.** 20,000 vectors with a mean cosine of 0.95, in memory. `candidates` did not help.

**Cause.** Rows were dropped if their estimate was 2.7 deviations below the tenth best estimate. Among alike rows the best
estimates are the luckiest, and over three deviations too high. The report's guess, the narrowing of the error near a cosine
of 1, was not the cause: the error does narrow.

**Fix.** Estimates drop a row only at 7 deviations. True scores drop it at 3. See [recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** Nearly every row of such data is scored in full: 4.9 ms, against 1.4.
