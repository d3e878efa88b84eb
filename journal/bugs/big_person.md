# One person with 500,000 records stalled other tenants

- **Found by** a tester (a model). Script: `big_person`.
- **How it showed.** A preview, a page of lineage and the erasure each held other tenants' writes for 2 to 5 s.
- **Cause.** Each went through all the person's records in one step. The erasure also took their phrases out of the suggest
  list one by one, in the step that applies the tombstone.
- **Fix.** Previews and pages take 1,024 heads to a step. An erasure removes 4,096 phrases at once, and marks the other
  records as `leaving`. The purge removes those, and so does any suggestion, in steps, before it is answered.
- **Tests.** `test_no_step_of_a_preview_or_a_page_grows_with_the_person` and
  `test_an_erasure_removes_many_phrases_in_steps_and_none_is_suggested_meanwhile` in `tests/simulation/test_heavy_reads.py`.
- **Cost.** The first suggestion after such an erasure waits for the removal. Each suggestion takes a task in the store.
- **Left.** The records are still hidden in one step: 2 s for 500,000 on a crowded machine, where a neighbour's write waited
  2.3 s, down from 5.2. A million or so would cause a failover. Steps were weighed and not built: the gate and the door both
  rely on a tombstone being applied whole between two turns. So do the census, the purge, the audit and every write that is
  under way. Each would have to wait, or to finish the hiding itself, and in a busy tenant one soon would. Hiding in steps before
  the entry is applied keeps the store behind the log, for which every other tenant's write waits too.
  Test: `tests/known_bugs/test_stalling_erasures.py`.
