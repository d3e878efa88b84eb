# A bucket without credentials crashed the stewards

Found by a tester (a model), with the script `bucket_env_missing`.

**How it showed.** With `snapshot_dir=s3://...` and no AWS variables, the first snapshot put every node into a crash loop.

**Cause.** The leader's handler for a store's failure opened the stores again, only to see whether the places had changed,
and so raised the same failure out of the handler.

**Fix.** It compares the settings. The snapshot fails with the cause, and erasures go on.

**Test.** `test_a_bucket_without_credentials_fails_the_snapshot_and_no_process`.

**Cost.** None.
