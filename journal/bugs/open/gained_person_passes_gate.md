# A row that has gained a person passes the gate

Found by a tester (a model). It is what is left of the script `outside_row_gains_person`.

**How it shows.** A plain update adds her to a row that has keys. After her erasure the gate shows it, until the purger
deletes it before the certificate.

**Cause.** The gate gets only keys, and nobody has told the cluster that she is in that record.

**Why it stays.** With and without that update, the cluster has had the same calls and the gate gets the same request, so
no change of the cluster can answer the two differently. It could refuse all of a tenant's keys from each erasure until the
purger's receipt, which would blank every search meanwhile. Readers could send each row's subjects, but `allowed` sees only
what `keys` returns, so every program would have to change.
PostgreSQL's trigger could clear the keys when the subjects change, but it cannot tell such an update from a `publish`,
which writes the same keys, and the other two stores have no trigger.

**Test.** `test_the_gate_hides_a_row_that_has_gained_an_erased_person`, which is expected to fail.
