# A proxy's page passed for the bucket's answer

Found by a tester (a model), with the scripts `restore_behind_proxy_404_loses_records` and `maintenance_page_destroys_snapshots`.

**How it showed.** A proxy answered one call in 25 with its own 404, and a restore lost the records of 7 of 48 tenants for good. Ten
seconds of a page with the status 200 made the cluster give up a sound snapshot.

**Cause.** Any 404 meant absent, and any 200 was the object, a finished write or an empty listing. Readers of the recovery log also skipped a
listed segment after one miss, and the snapshots' leader gave up the archive after one read of its head.

**Fix.** Only the bucket's own answers count. A missing segment counts as deleted only once a listing with the gate lacks it. The leader reads a
lost or old head again, beside the marker, before it acts.

**Test.** `tests/snapshots/test_bucket_proxies.py`, `test_a_listed_segment_counts_as_deleted_only_once_a_listing_with_the_gate_lacks_it`,
`test_one_miss_of_the_head_gives_up_no_snapshot`.

**Cost.** See [the decision](../absent-damaged-away.md). A reader that meets a collected segment lists once more.
