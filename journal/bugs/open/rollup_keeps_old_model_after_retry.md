# A roll-up keeps the old model's vector after `jobs retry`

Found by a tester (a model), with the script `rollup_keeps_old_model_after_retry`. Open.

**How it shows.** In `reembed --rebuild` the new model fails on one parent, a record or an artifact, which is set aside.
The roll-up is built from that parent's old vector. After `jobs retry` the parent has its new vector, and the roll-up stays.

**Cause.** A build waits for parents whose jobs are due, not for those set aside, and a new vector queues no rebuild.

**Why it is open.** It was found too late to test a change of the job states. If builds waited for what is set aside, one bad
input would keep a summary away after an erasure. Queuing the children at the retry is the likely fix. For a record it
needs a call to the shard that holds the artifacts. Neither was tried.

**Test:** `test_a_roll_up_follows_a_parent_that_is_embedded_after_a_retry`, expected to fail. It covers a parent artifact.
