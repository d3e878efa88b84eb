# A row that has gained a person passes the gate

Found by a tester (a model). It is what is left of the script `outside_row_gains_person`.

**How it shows.** A plain update adds her to a row that has keys. After her erasure the gate shows it, until the purger
deletes it before the certificate.

**Cause.** The gate gets only keys, and nobody has told the cluster that she is in that record.

**Not tried.** Readers could send each row's subjects to the gate, which changes `allowed` for every program.
PostgreSQL's trigger could clear the keys when the subjects change, but it cannot tell such an update from a `publish`,
which writes the same keys.

**Test.** `test_the_gate_hides_a_row_that_has_gained_an_erased_person`, which is expected to fail.
