# A missing bucket read as empty

Found by a model that read the code (K7), with no script.

**How it showed.** On MinIO, a read from a bucket that did not exist gave no object, and no error.

**Cause.** The library raises the same error for a missing key and a missing bucket.

**Fix.** The server's `NoSuchBucket` is an error that names the place. The markers already kept such a place from being verified.

**Left.** Versioning that is turned on later keeps the write that comes before the next check. No call makes a write depend on
the bucket's versioning. No receipt is signed while that version exists.

**Test.** `test_a_missing_bucket_does_not_read_as_empty`.
