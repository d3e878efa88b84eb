# Lost replies to lease calls got sound inputs set aside

Found by a tester (a model), on a very lossy link.

**How it showed.** Sound chunks were set aside with no vector, until `efface jobs retry`.

**Cause.** A lease that runs out counts as a failure, since a bad input may kill its worker. One whose reply was lost looks the same.

**Fix.** The client confirms a lone job by extending its lease before the work begins, and says in the lease call that it does. Only a job
that is leased alone can strike out, and an unconfirmed one now does not. To report a lost reply in the next lease call was rejected,
since that call may not reach the same store. A worker over plain HTTP that does not confirm cannot be told from one that has died.

**Test.** `test_a_sound_input_is_not_set_aside_for_leases_that_never_reached_the_worker`.

**Cost.** One more call for each lease of a single job, and the field `confirms`.
