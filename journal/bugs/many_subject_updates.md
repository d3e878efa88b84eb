# Updates of a record with many subjects caused failovers

- **Found by** a tester (a model). Script: `many_subject_updates`.
- **How it showed.** 1,000 small updates of a record with 50,000 subjects got 503 and caused five failovers.
- **Cause.** Each update went through all the subjects several times, and steps were cut by the size of the updates.
- **Fix.** A plan takes the subjects that no draft lists out of the record, decides all its drafts, and puts them back once.
  The serving process sends one id's writes together, so they share a step and only the last is stored. A step also counts
  the stored records that it replaces.
- **Weighed.** One update to a step is bounded too, but would have taken five minutes.
- **Tests.** `test_many_updates_of_records_with_many_subjects_cost_little_more_than_one` in
  `tests/simulation/writes/test_heavy_writes.py`, with those of the steps.
  The test on real nodes passed too. It was replaced by these, since its limits in seconds hold only with three free cores.
- **Cost.** Records of one batch get their numbers in the order in which each id first appears, as new ones always did.
