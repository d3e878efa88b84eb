# Another record's key passed for a redacted record's new one

Found by a tester (a model), with the script `refilled_row_outlives_redaction`.

**How it showed.** A row with no revision was filled from another record by a plain update. That record's redaction was
attested while the row held its old text.

**Cause.** The purger counted the row's allowed keys, and did not know whose they were.

**Fix.** [The cluster now dates such a row by its key](undated_redacted_row_stays_hidden.md). One that is still `stale`, and has no
retired key, is a fault.

**Test.** `test_another_records_key_does_not_date_a_row_after_a_redaction`.

**Cost.** The tenant's erasures wait until the row is published again or deleted.
