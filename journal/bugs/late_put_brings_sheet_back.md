# A late PUT brought an erased person's digest back to the bundle

Found by reading the design.

**How it showed.** A sheet was written again after its purge and the certificate. For up to a minute it paired the person's digest
with her record's.

**Cause.** "Absent" holds again once an object is deleted, and a sheet's key followed from its name.

**Fix.** Each sheet has a random key that only [the binder](../facts.md#the-binder) holds, so one that comes back opens for nobody.
The binder is replaced by compare-and-swap, and a primary writes it before its first purge, so no late write of it lands.

**Tests.** `tests/simulation/bundle/test_lost_recovery_records.py`.

**Cost.** A write of the binder as each term begins.
