# A bucket's mirror passed for the original

**Found by** a tester (a model), with the script `bucket_mirror_passes_for_original`.

**How it showed.** The bucket was copied, object by object, to one of its name on another server. The restore asked for no word, and served a person who had been erased since.

**Cause.** A bucket was known only by its URL.

**Fix.** Each tail records the server's time of an object that never changes, and [a copy has another](../restore-on-trust.md).

**Test.** `test_a_bucket_whose_objects_were_copied_is_no_original`.

**Cost.** The node that writes the tail sends one HEAD request every ten seconds.
