# An index that had left its alias kept an attested person

**Found by.** A tester (a model), with the script `former_index_is_forgotten`.

**How it showed.** After a reindex and a move of the alias, the old index still returned her document. The certificate said
nothing of it.

**Cause.** The purger knew only the alias's present indexes.

**Fix.** It [names](../outside_copies.md) each other index that has its claim, keys or the same documents, and each snapshot
repository.

**Test.** `test_an_index_that_has_left_the_alias_is_named_until_it_is_gone` in `tests/outside/test_opensearch_copies.py`.
