# Workers that lived for one lease never had a bad input set aside

- **Found by** a tester (a model), with the script `short_lived_workers`.
- **How it showed.** A scheduled task made a `Worker` for each run. The summary over a bad chunk was never built. No release
  had this.
- **Cause.** Each `Worker` has a new name, which had no successes, so no failure counted.
- **Fix.** A new name starts with the standing of all workers with its token, and a new token with that of all workers. From
  then on it has its own.
- **Test.** `test_a_bad_input_is_set_aside_by_workers_that_live_for_one_lease`
- **Cost.** A broken worker's first failure may count. One that keeps coming back under new names, with a sound worker's
  token, is judged with it, like workers that send no name.
