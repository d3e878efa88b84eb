# Ordinary indexes of OpenSearch stopped erasures

Found by a tester (a model), with the script `opensearch_setups_stop_erasures`.

**How it showed.** Erasures waited beside a read-only index that sorted last. A `constant_keyword` tenant and fields
inside a `flat_object` were refused, and a `max_result_window` under 2,000 failed the sweep.

**Cause.** The note went to the last index by name, the lists of types lacked those two, and pages had one size.

**Fix.** The note goes to the last index that is not read-only. A constant is read from the mapping, since a document
may leave it out. A field inside a `flat_object` is looked for in the documents. Pages fit the window.

**Test.** `test_a_read_only_index_stops_no_work_in_the_others` and the three after it.

**Cost.** None.
