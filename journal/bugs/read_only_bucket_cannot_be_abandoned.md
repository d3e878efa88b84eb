# A bucket that refused all writes could not be abandoned

**Found by** a developer (a model), on three real nodes with MinIO behind a proxy that answered 403 to writes.

**How it showed.** `snapshot move --abandon` failed with the old bucket's refusal, and no erasure could be acknowledged.

**Cause.** The leader tried the place by writing the marker's own bytes again. After a failure a bucket's store reads the object, and
takes its own bytes for success. So the place seemed sound, and the move became a plain one.

**Fix.** It writes random bytes to an object of its own.

**Test.** `test_a_bucket_that_has_become_read_only_is_found_out`.

**Cost.** One small object.
