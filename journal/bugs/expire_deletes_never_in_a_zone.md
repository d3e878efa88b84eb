# Expire deletes never in a zone

**Found by.** A tester (a model), with the script `expire_deletes_never_in_a_zone`.

**How it showed.** `expire` deleted records with a zero time outside UTC.

**Cause.** Only midnight in UTC counted.

**Fix.** The days around it count.

**Test.** `test_a_filter_with_two_readings_deletes_nothing`.

**Cost.** None.
