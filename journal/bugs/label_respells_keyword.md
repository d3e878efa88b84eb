# A label respelled a number in a keyword field

Found by a tester (a model), with no script.

**How it showed.** `1e5` became `1E+5`, and a term query missed the document.

**Cause.** An ingest pipeline parses each document and prints it anew. No label can keep the bytes: without the
pipeline, OpenSearch 3.5 answers "compare and write operations can not use versioning", so it would [undo
writes](label_undoes_same_version_write.md) or [raise the version](label_makes_next_write_conflict.md).

**Fix.** Such a document is left as it is, and named in the log. The test of labels again compares each field's bytes,
and lists the three respellings that it allows.

**Test.** `test_a_label_respells_no_number_that_is_found_as_a_word`.

**Cost.** That document stays hidden until it is published.
