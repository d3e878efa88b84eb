# A certificate counted a record twice while it was being redacted

**Found by** a tester (a model), on 45 machines, where one certificate said 6 for a person with 5 records.

**How it showed.** In a tenant with no earlier redaction, 8 to 58 of 120 erasures that raced with one counted two records for one, as exact.

**Cause.** The quick count takes each key for a record, unless the log has a redaction of the tenant. A staged version has its second key before that.

**Fix.** The quick count is used only if no two of the reached keys are of one record.

**Test.** `test_a_record_counts_once_while_the_tenants_first_redaction_is_staged`.

**Cost.** A set of the reached keys' prefixes, about 0.15 µs a key.
