# A read of OpenSearch missed people or documents

Found by a tester (a model), with the scripts `second_subject_is_never_read`, `closed_index_is_attested`,
`search_pipeline_hides_documents`, `shrunk_index_skips_documents`.

**How it showed.** A multi-field, a closed index, a default search pipeline and a shrunk index each gave a false
receipt.

**Cause.** The adapter took the mapping for `_source`, a search for complete, and `_seq_no` for unique.

**Fix.** It lists the kinds of field that it reads, refuses a closed index, searches with no pipeline, and begins a page
at the last page's last number.

**Test.** `test_a_multi_field_and_a_closed_index_are_refused`, `test_a_default_search_pipeline_hides_no_document`,
`test_each_document_of_a_shrunk_index_comes_once_and_a_block_is_the_rows_own_fault`.

**Cost.** Erasures wait while an index is closed.
