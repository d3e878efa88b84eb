# A sweep took a deleted record's key from a row that did not name it

Found by a tester (a model), with the script `revived_records_key_is_stripped`.

**How it showed.** A row was published from two records and named one. The other was deleted, and perhaps written again.
A sweep dropped its key, so the gate showed the row, and her erasure was attested with the row in place.

**Cause.** The purger kept only those further keys that the gate allowed. It could not tell a deleted record's from
junk.

**Fix.** The gate can now say which refused keys are of records that it knows, and the row keeps those and stays hidden.
A row that has one key of this tenant keeps every well-formed one, since a loss may have left no trace of a record. To
keep them in all rows would hide, for good, a table that is handed to a new cluster.

**Test.** `test_a_row_keeps_the_key_of_a_deleted_record_that_it_does_not_name`.

**Cost.** The gate has three more optional fields. Such a row must be published again or deleted.
