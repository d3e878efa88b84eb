# A finish dropped the only vector of a late write, and said nothing

**Found by** a tester (a model), with `finish_drops_vector_of_late_write.py`.

**How it showed.** A paused node slowed the count of a finish, and a writer of the old model stored a record on a shard that had been counted. Searches missed it, and were not `partial`.

**Cause.** The finish's entry vouched for a count that was made before it. A cancel vouched for the old model with no count at all.

**Fix.** After every finish, each shard reports again. From version 8 it does so after a cancel too, and an item that had only the cancelled model's vector is waited for.
The late write is still taken, and its text is queued as after a forced finish.

**Test.** `test_a_write_between_the_count_and_the_finish_is_waited_for`, `test_a_cancel_waits_for_an_item_that_had_only_the_cancelled_models_vector`

**Cost.** Searches by vector are `partial` from the entry until the reports, which shards send at once. The call waits up to 2 s for them.
