# `publish` deleted a living row in an outage

Found by a tester (a model), with the script `publish_deletes_living_row_in_outage`.

**How it showed.** A stored row was published again, the gate did not answer, and `delete` was called.

**Cause.** Any outcome but `allow` deleted.

**Fix.** It deletes only for an erased key, or if a new registration condemns the row. Otherwise it raises, and the gate
and the purger see to the row.

**Test.** `test_a_publisher_deletes_its_row_only_for_what_condemns_it`.

**Cost.** A late publisher that cannot reach the gate leaves a hidden row until the next check, as one that dies does.
The simulation's checker now treats the two alike.
