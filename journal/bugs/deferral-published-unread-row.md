# A deferred erasure made its person's hidden row visible

Found by a tester (a model), with `deferral_publishes_unread_row`.

**How it showed.** Bob had an outside row with no keys, which the gate hid. His erasure was deferred, and the purger's pass for it gave the row
keys. It was then shown until the release, though no hold kept it.

**Cause.** The deferral erased the records that the cluster knew at that moment, and the row's registration counted as a later write.

**Fix.** A sweep's registration that would add a deferred person to a record is refused as if she were erased, unless a hold keeps that record.
So the purger deletes the row. Waiting for each purger's pass instead would have made the reply depend on programs outside the cluster.

**Test.** The first in `tests/simulation/outside_stores/test_rows_under_holds.py`.

**Cost.** A row that is written later with no keys goes too, since nothing dates it. One that is published stays.
