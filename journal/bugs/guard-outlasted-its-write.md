# A refused write deferred a bystander's erasure

Found by testers (models), with `refused_write_defers_bystander` and `redaction_defers_dropped_person`.

**How it showed.** A write added Ann, who was held, to a ticket of Bob and Cy just as Bob was erased. The write was refused, yet Cy's erasure
was deferred for as long as Ann's hold lasted. So was that of a person whom a redaction had taken out of a record as it gave that to Ann.

**Cause.** Guards are logged before the write, and none ever ended. A redaction also guarded those whom its new key is linked to, who are the people that it drops.

**Fix.** From version 8, a deferral [ends the guards that no held record backs](../ending-guards.md), and previews leave those out. A redaction guards only the people who stay.
A failed write's guard had also kept a deferred person's unheld record from being erased, and could hold a `merge`. Both are judged in the same way.

**Tests.** `tests/simulation/policies/test_guards.py`, `models/holds.py`, and the raced write in `tests/simulation/holds.py`.

**Cost.** A deferral asks each primary of the tenant, and takes one more entry. There is a new command, a call and a table.
