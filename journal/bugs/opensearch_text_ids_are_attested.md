# An index was attested while a query for the erased id found a document

Found by a tester (a model), with a probe beside the script `store_equal_ids_are_attested`.

**How it showed.** A document's tenant differed from the erasure's only in letter case, in a field that was mapped
dynamically. It stayed, with no warning.

**Cause.** Only a normalizer counted as ignoring case, though a `text` field's analyzer does so too.

**Fix.** Fields of text count too, and so do their multi-fields. Such a document is a fault.

**Test.** `test_a_field_of_text_or_with_a_normalizer_ignores_case`.

**Cost.** If two real tenants in such a field differ only in case, their erasures wait until it is a `keyword`.
