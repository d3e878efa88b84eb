# A roll-up that was built without a parent's vector stayed so

**Found by** a tester (a model), with `failover_builds_rollup_without_parents_vector.py` and
`embedder_outage_sets_rollup_aside_for_good.py`.

**How it showed.** A summary was built as text and waited for its embedding. After a failover, or after five minutes with no
embedder, its roll-up was built without that vector, and kept the wrong result. A recipe that needs the vector was set aside, and
the roll-up stayed away after an erasure. Neither changed when the summary got its vector.

**Cause.** A build does not wait for an embedder that the primary has not seen, since some tenants have none. But only a
parent's new version queued its children, and an embedding makes no version.

**Fix.** Such a build leaves a mark in the artifact, whether it is stored or set aside. The parent's first vector queues the
children with that mark, in the same step, and ends such builds that are under way. Children that were posted stay as they are.

We did not make a new primary wait five minutes for an embedder: in a tenant with none, each restart would keep roll-ups away
that long. Nor did we excuse the failures, since such a tenant would never get a bad build set aside. So the roll-up may lack the
vector, or be listed as set aside, until the embedder has done its parent.

**Test.** `tests/simulation/test_first_vectors.py`

**Cost.** One more flag in an artifact's detail, and one more build. Roll-ups that an earlier release built so have no mark:
`efface reembed --rebuild` mends them.

**A gap in the fix.** Its tester (a model) gave the parent its vector by a post, and the roll-up stayed as it was. A post now queues the
children that lacked it too: `test_a_build_that_lacked_a_parents_vector_is_done_again_when_a_post_brings_it`.
