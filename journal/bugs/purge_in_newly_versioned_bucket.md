# A purge left an old version in a bucket whose versioning had just been turned on

**Found by** a model that read the journal (K7), with no script.

**How it showed.** The purge overwrote a plain file, and the bucket kept the text as a version. The erasure then waited until an
operator deleted that.

**Cause.** Only the verification asked about versioning, after the purge.

**Fix.** The purge of each slice asks first, and waits with nothing changed. No call makes a write depend on versioning, so one
that is turned on during a purge is still found only by the verification.

**Test.** `test_a_bucket_whose_versioning_is_turned_on_later_keeps_no_old_version_of_an_erased_text`.

**Cost.** One to four more requests to a bucket for each slice that is purged.
