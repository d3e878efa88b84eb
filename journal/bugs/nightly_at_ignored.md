# A change of `nightly_at` needed a restart

- **Found by** a tester (a model), with the script `nightly_at_ignored`.
- **How it showed.** The new time passed with no summary, and a job that had been turned off still ran.
- **Cause.** A primary read the setting once a term.
- **Fix.** It reads it every 5 s. A change starts the shard's count of nights again, so an earlier hour sets off no run by
  day.
- **Test.** `test_a_new_time_needs_no_restart`, `test_it_can_be_turned_off_and_on_with_no_restart`
- **Cost.** None.
