# A search fails if its tenant's first record is stored between its two rounds

**Found by** a tester (a model), who read the fix for an `IndexError` that random schedules had found.

**Symptom.** A collapsed or long search by words, of an empty tenant on several nodes, could get 500.

**Cause.** The first round only counts. No node had statistics, so their sum had no terms. The second round scored the new record by
that sum, and divided by its number of terms. The `IndexError` came from the same empty sum, and its fix had mended only that line.

**Fix.** A round in which no node has statistics gives none, so the next round uses the nodes' own.

**Test.** `tests/index/test_counted_searches.py`.
