# A rollover stopped all erasures

Found by a tester (a model), with the script `rollover_stops_erasures`.

**How it showed.** Every round failed once an alias had a new index.

**Cause.** That index had no mapping for the keys.

**Fix.** A read needs no such mapping, and adds it.

**Test.** `test_a_data_stream_is_labelled_and_purged_across_a_rollover`.

**Cost.** None.
