# A roll-up kept the old model's vector after `jobs retry`

**Found by** a tester (a model), with the script `rollup_keeps_old_model_after_retry`.

**How it showed.** In `reembed --rebuild` the new model failed on one parent, a record or an artifact, which was set aside.
The roll-up was built from that parent's old vector. After `jobs retry` the parent had its new vector, and the roll-up
stayed.

**Cause.** A build waits for parents whose jobs are due, not for those set aside, and a new vector queued no rebuild.

**Fix.** Taking an embedding back counts as a change of input, whether by a retry, by the same post, or by a client's own
vector. An artifact's children are queued in the same step. A record is marked, and the mark goes to the artifacts' shard as
that of an edit does. A build that is under way loses its lease, since it has read the old vector.

We weighed three other ways. If builds waited for what is set aside, one bad input would keep a summary away after an
erasure. If every new vector queued a rebuild, a plain `reembed` would rebuild everything. If builds were not shown an
outdated vector, the roll-up would stay short of that parent.

The script still failed at first: the mark waited up to five minutes for the next report, while no job was listed. So a retry now
reports at once.

A tester then showed two more cases (`rollup_stays_without_taken_back_vector`). After a restart, a child did not wait for a
parent's first vector, since no worker had asked yet. So an artifact that is taken back says so until it is embedded. And a
plain `reembed` took back without queuing the builds.

That last case was a bug only [for a child with no text](reembed_takes_back_no_rollup.md), since `reembed` embeds the others.
Queuing builds there left the old vector to a worker
that might not run (`reembed_leaves_old_vector`), and was taken out again.

**Test.** tests/simulation/jobs/test_retried_embeddings.py, in ten cases.

**Cost.** One more field in a record's detail, and a rebuild of each descendant after such a retry.
