# Autocomplete during a spread froze the range

**Found by.** A tester (a model), with the script `suggest_during_spread`.

**How it showed.** With 200 suggestions a second, a spread of 32,000 records had not ended after 90 s, and other tenants'
writes failed.

**Cause.** Each call counted and folded all phrases of the records that were being moved, on the store's loop, and each step
of the move waited behind those calls.

**Fix.** The list of phrases keeps the guests' counts from the first call of a move on, and its blocks' bounds leave them
out.

**Test.** The last two tests of `tests/shard/test_phrases.py`.

**Cost.** Nothing that was measured.
