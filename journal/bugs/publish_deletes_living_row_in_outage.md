# `publish` deleted a living row in an outage

Found by a tester (a model), with the script `publish_deletes_living_row_in_outage`.

**How it showed.** A stored row was published again, the gate did not answer, and `delete` was called.

**Cause.** Any outcome but `allow` deleted.

**Fix.** It deletes only for an erased key, or if a new registration condemns the row. Otherwise it raises, and the gate
and the purger see to the row. At first it gave up with the first failed call, and the simulation's checker was made to
excuse that. The checker is strict again, and `publish` goes on asking for a minute.

**Test.** `test_a_publisher_deletes_its_row_only_for_what_condemns_it`,
`test_a_late_publisher_waits_a_minute_for_the_cluster`.

**Cost.** In an outage `publish` may take a minute longer than `retry_s`. A late publisher that is cut off for longer
leaves a hidden row until the next check, as one that dies does.
