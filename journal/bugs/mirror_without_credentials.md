# A mirror that lacked its variables stopped the nodes

Found by a tester (a model), with the scripts `mirror_without_credentials_stops_start` and `mirror_without_credentials_crashes_log`.

**How it showed.** Nodes that restarted without the variables of a mirror's bucket never served. If only one lacked them, its log process crashed every 15 s.

**Cause.** Opening a bucket raised the error, and callers are ready for errors only when they use a store.

**Fix.** `open_store` never fails. Such a store fails at each use, as any place that is away does.

**Test.** `test_a_bucket_that_lacks_its_variables_fails_when_it_is_used_and_not_when_it_is_opened`.

**Cost.** None.
