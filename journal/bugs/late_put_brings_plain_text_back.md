# A late PUT brought plain text back into the bucket after the certificate

Found by a tester (a model), with `late_put_brings_plain_text_back`.

**How it showed.** With `encrypt=false`, one PUT of a content file was held up, and its retry succeeded. It arrived
after the tenant had been erased and certified, and stayed.

**Cause.** `If-None-Match: *` holds again once the object is deleted.

**Fix.** A plain file in a bucket is overwritten with an empty object instead, on which any late write's condition
fails. The store hides those, and deletes them after a day. A new plain file's name is written before its text, so there
is a file to overwrite even if no try has arrived. Three other ways were rejected. Sweeping leaves the text there for a
while after the certificate. Writing the name first is not enough by itself, since MinIO takes any tag for an absent
object. Keeping tombstones only for writes in doubt misses a writer that has crashed.

**Tests.** `tests/snapshots/test_buckets.py`.

**Cost.** With `encrypt=false` in a bucket, one more PUT and GET for each new file, and a PUT for each deleted file in place of a
batched DELETE. Empty objects stay for a day or more, and for good in a prefix that a move has left.

## A full bucket

With no room for the empty object, the file was deleted without one. A writer of plain text now first rewrites the empty object
`text-sent`, at most once a minute, which a full bucket refuses. A file is deleted with no tombstone only once that object is 35
minutes old by the bucket's clock, when the signature of every write that was sent has expired. Until then the deletion fails, and
the erasure waits. Going by each file's own age was rejected, since a held-up rewrite does not change it.

**Tests.** The last two in `tests/snapshots/test_buckets.py`. The expected failure required the file to be deleted at once, after which
nothing can stop MinIO from taking the write. Its successor lets the deletion wait, and makes the same last assertion.

**Cost.** With `encrypt=false`, deleting snapshots may take 35 minutes to make room in a full bucket. Raising the quota ends that at once.
