# A stalled publisher's row lands after the certificate

Found by a tester (a model). It is what is left of the script `outside_rows_outlive_certificate`.

**How it shows.** A publisher has its keys, stalls past the certificate, writes, and dies before it asks the gate. The gate
hides the row, and the next check deletes it.

**Cause.** Only the store can refuse that write. The cluster cannot wait for the publisher, since a dead one cannot be told
from a stalled one.

**Tried and failed.** On OpenSearch 3.5, a final pipeline with the erased keys did refuse such a document. But a bulk update
with an erased key passed it, and it damaged living documents as they were written: `12345678901234567.89` was stored as
`1.2345678901234568E16`.

**No fix for Valkey.** Without a module, nothing runs before a plain `HSET`, and an ACL cannot look at values.

**Test.** `test_no_late_row_lands_in_an_outside_store_after_the_certificate`, which is expected to fail.
