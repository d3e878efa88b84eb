# A bucket whose clock was 20 minutes off shut the cluster out

**Found by** a tester (a model). It was a known issue.

**How it showed.** No erasure was acknowledged, searches stopped after `bundle_lease_s`, and `efface status` blamed privileges.

**Cause.** S3 refuses a signature whose time is 15 minutes off, and obstore signs only by the machine's clock.

**Fix.** After a 403 the store reads the bucket's clock from the `Date` of a reply. While that is over ten minutes off, it makes its
calls with the signer that it already had for versioning (`bundle/stores/s3_calls.py`). Tails and tombstones are dated by the bucket's
clock too, or a restore would take the bundle for a copy. Dropping obstore would have left one client, but would have put every
sound cluster on new code with no pool of connections.

**Tests.** `tests/snapshots/test_bucket_clocks.py`. All of `tests/snapshots/test_stores.py` also runs through the second client, on
MinIO and SeaweedFS. Three real nodes under libfaketime, 20 minutes behind MinIO, took a snapshot, certified an erasure, and were restored.

**Cost.** While the clocks differ, each call opens a connection. Otherwise there is one more request after a 403.
