# A call that was under way took records of a large erasure for living

**Found by** a tester (a model), with the script `write_in_flight_loses_bystander`, and `write_in_flight_says_record_lives`.
Both came with [the steps](big_person.md).

**How it showed.** People who had shared those records were later reported as not found. A batch got `has_erased_subject` for
the person's own records. Nothing of the person was served.

**Cause.** Calls waited for the steps only as they began. The door then made a stub of a record that was not yet hidden, and
only hidden records had their other people noted.

**Fix.** While a slice is hiding, it notes the people of every record that a stub replaces, and a write asks the tombstones.

**Test.** `test_a_call_that_is_under_way_takes_no_record_of_the_person_for_living`.

**Cost.** One more look-up for each record that is written meanwhile.
