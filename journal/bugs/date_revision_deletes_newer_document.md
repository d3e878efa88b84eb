# A date as the revision deleted a newer document

Found by a tester (a model), with the script `date_revision_deletes_newer_document`.

**How it showed.** A sweep deleted a document of 3 March for a redaction of 2 March.

**Cause.** OpenSearch's milliseconds were compared with an import's microseconds.

**What failed.** The first fix had the purger turn every date into microseconds. For a program that sends the cluster milliseconds, as 0.3.0 allowed, a
document from before a redaction then got the new key and was shown, and every later deletion of its record was refused. It also still deleted a row whose
time had been cut to seconds, for the very redaction that the row followed.

**Fix.** Only the shard knows a record's unit, so it converts a registration's time (`shard/writes/row_times.py`), and a whole number in a date field stays
as it is. A swept time that may have been cut off from a redaction's ties with it. A row with the retired key is then a fault, also if its time was rounded
up. A row with no key passes, as at any tie. Making that a fault was rejected, since each redacted record would stop a first sweep. If a record's revisions
are in several units, nothing is converted, and a row that loses only for its unit is a fault and stays.

**Tests.** `test_a_date_is_read_as_a_time_since_1970_or_is_in_doubt`, and `tests/simulation/outside_stores/test_doubtful_rows.py`.
