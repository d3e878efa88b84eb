# A label undid an acknowledged write in OpenSearch

Found by a tester (a model), with the script `label_undoes_same_version_write`.

**How it showed.** An application rewrote documents at their own version with `external_gte` during a sweep. About one
in a thousand of those writes was undone.

**Cause.** The fix of [label_makes_next_write_conflict](label_makes_next_write_conflict.md) wrote the document back with
`external_gte`. Such a request cannot name a `_seq_no`, so that was compared only in the read before it.

**Fix.** The request names the `_seq_no`, and an ingest pipeline sets the version and its type. The shard then applies
both in one step. That also removed the time limit, the second deletion of a revived document, and the case for data
streams. A plain conditional write would raise `_version`, and nothing shows whether an application counts those, so
such an index could not be refused. The manual of OpenSearch does not promise this combination. It is tested on 3.5.

**Test.** `test_a_label_undoes_no_write_at_the_same_version`,
`test_a_label_changes_neither_the_version_nor_a_digit_of_a_document`.

**Cost.** The server needs an ingest node, inline scripts and one more pipeline. A pipeline parses the document, so its
bytes are no longer kept: top-level fields may change order, and escapes and exponents may be spelled otherwise. Values,
digits and the order within inner objects stay.
