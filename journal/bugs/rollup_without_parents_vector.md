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

At first we did not make a new primary wait five minutes for an embedder: in a tenant with none, each restart would keep roll-ups away
that long. Nor did we excuse the failures, since such a tenant would never get a bad build set aside. So the roll-up may lack the
vector, or be listed as set aside, until the embedder has done its parent.

**Test.** `tests/simulation/jobs/test_first_vectors.py`

**Cost.** One more flag in an artifact's detail, and one more build. Roll-ups that an earlier release built so have no mark:
`efface reembed --rebuild` mends them.

**A gap in the fix.** Its tester (a model) gave the parent its vector by a post, and the roll-up stayed as it was. A post now queues the
children that lacked it too: `test_a_build_that_lacked_a_parents_vector_is_done_again_when_a_post_brings_it`.

**Waiting in the first place.** The roll-up was still wrong until the embedder came back, and was served meanwhile.

| Option | Why not, or why |
| --- | --- |
| A setting that says that an embedder exists | The default would be wrong for one kind of tenant, and nobody would know to change it. |
| Always wait | A tenant that supplies its records' vectors and has summaries of text alone would never get a roll-up. Tried for tenants that have a vector size: the test of the very first embedder then passed, and ten cases of `test_first_vectors.py` failed, which expect a roll-up with no embedder. Until an embedder calls, the two kinds of tenant have sent the same requests. |
| Log any worker that asks for `embed` jobs | One trial with the admin's token would stall such tenants for good. |
| Log, once for each tenant, that a worker has leased one of its `embed` jobs | Chosen. That tenant's records wait for the embedder without a limit already. |

A new primary also waits ten seconds for a running embedder's first call. A change of model clears the mark, and the simulated workers set none.
What is left is a tenant whose very first embedder comes later than its first roll-up, which is then built again as before.
The cost is one command in the log for each tenant, and roll-ups that stay away while an embedder is, which `efface status` shows.
