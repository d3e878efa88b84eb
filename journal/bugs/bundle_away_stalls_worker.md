# While the bundle was away, one erased lease stopped a worker for a minute

- **Found by** a tester (a model), with the script `bundle_away_stalls_worker`.
- **How it showed.** Another tenant's record waited 61 s for its vector, and its summary 102 s. No release had this.
- **Cause.** `erased` was hidden as `unavailable`, so the client sent the result again for 60 s and then dropped the rest of
  its lease.
- **Fix.** It is hidden as `expired`: the lease was fenced, and there is nothing to try again.
- **Test.** `test_a_worker_is_told_of_an_erasure_only_once_the_bundle_holds_it`
- **Cost.** While the bundle is away, a worker counts such jobs as `expired`.
