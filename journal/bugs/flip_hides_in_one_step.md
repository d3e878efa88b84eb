# A large person who was erased during a spread was hidden in one step

- **Found by** reading the code, after [large erasures](big_person.md) had been cut into steps.
- **How it showed.** In the simulation, an erasure just before a range changed its owner had all its steps done in that of the change.
- **Cause.** The old owner counts the erasure, and was about to replace the records by remote records, which have no chunks, phrases or
  jobs, and often no subjects. So the census finished hiding and counting at once.
- **Fix.** At the change the census only lists the person's keys. Until it has counted, the slice keeps the head, phrases and jobs of each
  erased record that leaves, and hides that record out of turn (`Slice.moved_out`).
- **Weighed.** A member could make the remote records wait for its count. It would then be silent, and hold up every tenant of the shard.
- **Tests.** `test_a_large_person_who_is_erased_just_before_a_change_of_owner_is_hidden_in_steps`, and
  `test_replicas_that_give_records_up_before_they_have_hidden_them_count_them_all`, in `tests/simulation/erasure/test_large_erasures.py`.
- **Cost.** Those heads stay in memory until the count ends, which is before the purge.
