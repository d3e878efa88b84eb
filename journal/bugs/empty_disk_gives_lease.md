# A replaced cluster served again when one of its nodes started with an empty disk

**Found by** a model tester, who read [the lease](../bundle-lease.md) and then tried it on three real nodes. No release had this bug.

**How it showed.** The old cluster had lost both places and ran on, its lease had ended, and the restored cluster had acknowledged an
erasure. One old node was started with an empty data folder. All three old nodes then returned the erased record for a few seconds.

**Cause.** A node whose state says that the cluster has no bundle gave itself a lease of ten seconds, so that no request fails at the moment
when a new cluster begins to share one. An empty log says the same. The node kept that lease while it caught up, and lent it to the others.

**Fix.** Such a lease is taken only once this start of the node is in its log, and only while the cluster has no tenant.

**Test.** `test_a_replaced_node_that_starts_with_an_empty_disk_gets_no_lease` in `tests/simulation/bundle/test_leases.py`.
