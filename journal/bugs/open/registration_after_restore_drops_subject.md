# After a restore, a registration does not list a lost subject again

**Found by** a tester (a model), with the script of this name.

**How it shows.** A record gained Cy by a registration, and a restore lost that. The repeat gets `stored`, but no read or export lists her. So her erasure in an imported copy misses the ticket.

**Cause.** The recovery record puts her digest in the head, without her name. `_is_registered` in `shard/writes/plan.py` sees from the head alone that nothing would change.

**To try.** Skip that short cut if the head has more subjects than the body names.

**Test.** `test_a_registration_lists_a_subject_again_whom_a_restore_has_lost`, which is expected to fail.
