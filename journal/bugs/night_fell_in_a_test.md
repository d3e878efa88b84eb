# A test of real nodes failed if it ran at 02:00 UTC

- **Found by** a full run from 01:48 to 02:10, in which `test_a_rolling_restart_fails_no_search[5]` got other hits than its one record.
- **Cause.** A throw-away cluster kept the default `nightly_at`. At that time it condensed the test's records into summaries, and a
  search rightly found those too. Other tests that count hits or artifacts, the demo and the benchmark were open to the same.
- **How we know.** With `nightly_at` set to the next minute, the same assertion fails, on a summary. The failed run kept neither its
  hits nor its logs, so that this was its case is an inference. Eight rolling restarts of five nodes on crowded cores, with searches
  that asked for every acknowledged record, missed none.
- **Fix.** `LocalCluster` has the nightly job only if it is asked for. `efface init` and `efface up` keep the default. The test that
  turns the job off now asks for it first.
- **Test.** `test_a_throw_away_cluster_has_a_nightly_job_only_if_asked`.
- **Cost.** None.
