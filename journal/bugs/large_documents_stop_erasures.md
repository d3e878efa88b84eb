# Large OpenSearch documents stopped every sweep

Found by a tester (a model), with the script `large_documents_stop_erasures`.

**How it showed.** With 101 unkeyed documents of 390 kB of Cyrillic, each sweep failed with 413, and erasures waited.

**Cause.** A request carried 100 whole documents, whatever their size, and a 413 counted as the store's failure.

**Fix.** The client library cuts bulk requests at 5 MiB. A 413 is the rows' own error, so the purger halves them.

**Test.** `test_labels_go_in_requests_of_a_bounded_size` and `test_a_request_that_is_too_large_is_its_rows_own_fault`.

**Cost.** More requests for large documents.
