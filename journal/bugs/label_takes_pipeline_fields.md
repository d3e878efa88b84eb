# A label lost a field, or failed the sweep, for the field's name

Found by a tester (a model), with the script `opensearch_lookalikes`.

**How it showed.** A label removed a document's field `_version_type`, and a field `_if_seq_no` failed every sweep.

**Cause.** An ingest pipeline keeps its own metadata in the same map as the document's fields.

**Fix.** Such a document is left as it is, and reported with the field's name. Other rows and erasures go on.

**Test.** `test_a_document_with_a_field_that_a_pipeline_would_take_is_left_whole`.

**Cost.** The document stays hidden until it is published with its keys, or the field is renamed.
