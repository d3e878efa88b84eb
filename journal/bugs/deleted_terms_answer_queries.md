# Facets and suggesters returned an attested person's terms

**Found by.** A tester (a model), with the script `deleted_terms_answer_queries`.

**How it showed.** A facet with `min_doc_count: 0` listed her address, and the term suggester offered a word that only she had
written.

**Cause.** Both read a segment's terms, deleted or not, and the purger only refreshed.

**Fix.** It [merges deleted documents away](../outside_copies.md#deleted-terms-in-opensearch) on every replica, and waits for
scrolls and points in time.

**Test.** `test_no_facet_or_suggester_returns_an_attested_persons_terms` in `tests/outside/test_opensearch_copies.py`, and
`tests/outside/test_opensearch_replicas.py`.
