# `reembed` left a summary with the old model's vector, or with none, if its build then failed

**Found by** a tester (a model), with `05_edit_during_reembed_keeps_old_models_vector.py` and
`04_reembed_skips_text_of_a_set_aside_build.py`.

**How it showed.** `reembed` queued a summary's embedding. Before its turn a parent was edited, and that rebuild was set aside.
The summary kept the old model's vector, with nothing waiting. A summary with text, no vector and a failing build got no vector
from any `reembed`.

**Cause.** [The mark](reembed_skips_failing_build.md) that has the text embedded when a build strikes out was set only by
`reembed` itself, and only on an artifact with a vector.

**Fix.** `reembed` marks any artifact with text that it leaves to a build. A build that takes the place of an embedding sets the
mark too, if the artifact has a vector: only `reembed` queues such an embedding.

A build that takes the place of a first embedding sets none. In a tenant with no embedder those wait for ever, and a failing
build would never be listed as set aside. Such a summary gets its vector from a later `reembed`, or when its build succeeds.

**Test.** `test_reembed_embeds_the_text_whatever_has_queued_the_build_that_fails`

**Cost.** Such a build is not listed as set aside until an `embed` worker has run.
A `jobs retry` before then [at first did not see it](retry_misses_a_build_behind_its_embedding.md).
