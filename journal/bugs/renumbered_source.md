# After a merge, an erasure did not hide a summary of the person's record

Found by a tester (a model), on five real nodes.

**How it showed.** A primary was cut off, took a record and a summary of it, and died. Its successor stored the record again. The
successors went down, and the shard was made whole from the first node. The person's erasure was `blocked`, and searches showed the
summary until the verifier found it.

**Cause.** The record that was merged in had another number. Orphans were looked for at a load and among the artifacts that arrive,
but not when a source goes from under one.

**Fix.** When an item takes the place of one with another number, all that was made from the old number is hidden. Withholding it
would wait for a source that cannot come. If a replica should ever be wrong in that, `is_better` takes the artifact back from its peers.

**Test.** `test_an_artifact_of_a_lost_write_is_not_shown_once_that_record_has_another_number`.

**Cost.** None that was measured. Such an artifact was removed at the next load or verification anyway.
