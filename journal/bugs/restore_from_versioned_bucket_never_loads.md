# A cluster that was restored from a versioned bucket never loaded

Found by a tester (a model), with `restore_from_versioned_bucket_never_loads`.

**How it showed.** `--check` and the restore passed, the nodes never became ready, and the move that would have cured it
was refused.

**Cause.** Opening the archive demanded a bucket with no old versions, also during a restore.

**Fix.** A restore opens it regardless, as a move does. Each receipt still asks, so erasures wait until the bucket is
mended or left.

**Tests.** `tests/simulation/restores/test_restored_places.py`.

**Cost.** None.
