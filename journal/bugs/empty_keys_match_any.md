# A document that was read with no keys could be deleted after it was published

A tester (a model) named it as a lead, and a test then showed it.

**How it showed.** The purger's last try deleted a busy OpenSearch document, although it had been given keys since it was read.

**Cause.** The script compared lists as subsets, and an empty list is a subset of any.

**Fix.** An empty list matches only an empty one.

**Test.** `test_a_document_that_was_read_with_an_empty_list_of_keys_is_not_deleted_once_it_has_some`.

**Cost.** None.
