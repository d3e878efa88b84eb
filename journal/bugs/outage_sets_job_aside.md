# An outage of the model set good jobs aside if five or more workers ran

- **Found by** a tester (a model), with the script `outage_sets_job_aside`.
- **How it showed.** Eight workers shared a model that went down. A bystander's rebuild was set aside, and the summary
  stayed 404. No release had this.
- **Cause.** A failure counted if its worker had succeeded before the lease, however long ago. Each worker brought one such
  failure.
- **Fix.** It also takes a success, by any worker, since the job last failed. Asking that of the same worker would let
  workers that take turns put a verdict off for ever.
- **Test.** `test_an_outage_sets_nothing_aside_though_many_workers_were_sound_before_it`
- **Cost.** At times one more probe.
