# A document with a million array items got no keys

Found by a tester (a model), with no script.

**How it showed.** The label's script failed, and the document stayed hidden.

**Cause.** Painless ends a loop after a million turns.

**Fix.** The script uses `replaceAll`.

**Test.** `test_a_document_with_over_a_million_items_gets_keys`.

**Cost.** None.
