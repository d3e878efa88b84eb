# In a quiet tenant, a recipe that could not do probes never had a bad input set aside

- **Found by** a tester (a model), with the script `quiet_tenant_never_sets_aside`.
- **How it showed.** 41 failures and 33 successes set nothing aside. No release had this.
- **Cause.** The later strikes took two and three successes in a row, and the job's own failures ended each run.
- **Fix.** Runs serve to tell apart workers that look like one. A named worker that has succeeded itself needs only one
  success since its last failure.
- **Test.** `test_a_bad_input_is_set_aside_in_a_quiet_tenant_by_a_worker_that_cannot_do_probes`
- **Cost.** None. Workers with no lasting name still need the runs, so for them the bug remains.
