# Recall fell to 0.85 on records of many chunks

**Found by.** A tester (a model), with the script `recall_long_records`.

**How it showed.** Forty records of 200 chunks. The same chunks as single records gave 0.99.

**Cause.** The rehearsal held out whole records, so its queries had no near neighbours, and the rule that it fitted stopped
real ones too soon.

**Fix.** Where records have several chunks, single rows are rehearsed too, and the rule that goes farther is taken. See
[recall.md](../recall.md).

**Test.** `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest` in `tests/index/test_vectors.py`.

**Cost.** Calibration takes twice as long for such a tenant.
