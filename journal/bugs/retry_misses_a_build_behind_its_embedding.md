# `jobs retry` misses a failed build whose text waits to be embedded

It was a cost of [the fix for `reembed`](build_replaces_reembedding.md). One of 150 random histories on real processes met it.

**How it shows.** After `reembed`, a summary's build strikes out, and its text is queued to be embedded in its place. A `jobs retry`
then does nothing for it. Once it is embedded, the build is listed as set aside, though its worker has been mended.

**Cause.** An artifact has one job, and a retry takes only jobs that are set aside.

**Fix.** A retry also reads the artifacts with a recipe that wait for an embedding, and marks a failed build as due after it.

**Test.** `test_a_retry_reaches_a_failed_build_whose_text_waits_to_be_embedded`
