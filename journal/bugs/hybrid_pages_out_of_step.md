# The pages of a hybrid search overlapped

**Found by.** A tester (a model), with the script `hybrid_pages_out_of_step`.

**How it showed.** After one node's restart, about one search in a hundred had a hit on two pages, and another on none.

**Cause.** Each replica has lists of its own, and misses other neighbours. A fusion goes by every rank, and the pages went to
the replicas in turn.

**Fix.** Every node orders a shard's replicas by a hash of the query's vector, and asks the first. It asks the next only if that
one fails, is named as slow, or answers no probe. If no call brings an answer, it searches its own replica after all.

| Not built | Why |
| --- | --- |
| The client chooses the node | It leaves out plain HTTP, load balancers and spread tenants |
| Only later pages are pinned, or exact | The first page looks like any other search, and must fit them |
| Every hybrid search is exact | It would scan the whole tenant |

**Test.** `tests/simulation/reads/test_hybrid_pages.py`.

**Cost.** Two hybrid searches in three take a hop, are not cached, and are not hedged early. A frozen node holds the first of
them for 0.3 s, and one that answers probes but no searches for up to 2 s. Other searches are as before.

**Later.** Pages on either side of a change of replica, or of a calibration, still overlapped. [A cursor](../search-cursors.md) ends that,
and only searches that give `candidates` or `offset` are still sent to the same replicas.
