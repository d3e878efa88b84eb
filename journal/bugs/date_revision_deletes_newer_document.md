# A date as the revision deleted a newer document

Found by a tester (a model), with the script `date_revision_deletes_newer_document`.

**How it showed.** A sweep deleted a document of 3 March for a redaction of 2 March.

**Cause.** OpenSearch's milliseconds were compared with an import's microseconds.

**Fix.** The sweep reads revisions as an import does, and takes a number's unit from the date field's format. It reads `_source`, since the field's own
value is cut to milliseconds. A plain number has no unit. So if it can be a time in seconds or milliseconds, and loses, the cluster is asked twice more.
If the event also beats a hundred times that number, and does not beat it in microseconds, the row is a fault and stays.

**Tests.** `test_a_date_is_read_as_its_microseconds_or_is_in_doubt` and `test_a_row_is_not_deleted_for_counting_time_in_a_coarser_unit`.
