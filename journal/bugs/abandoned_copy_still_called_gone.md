# `erase --wait` called an abandoned copy gone

**Found by** a tester (a model), with `abandoned_copy_still_called_gone.py`.

**How it showed.** It said that every copy was gone, and Find, `erasure find` and `erasure list` showed a bare `complete`.

**Cause.** They did not read the erasure's `abandoned`.

**Fix.** Each names what was not checked.

**Test.** `tests/cli/test_evidence.py` and `tests/console/test_outside_stores.py`

**Cost.** None.
