# `replace` dropped a running node's replicas before they were copied

Found by a tester (a model), with the script `replace_deletes_before_copy`.

**How it showed.** With no fault, every shard of three nodes fell to two replicas.

**Cause.** A node counts as away for a moment after its first start. `plan.replace_replicas` took the leaving node out of
`wanted`, found nobody to put in, and the primary dropped the third replica. `remove` and `rotate-data-key` did the same
whenever the only node that could take a replica was down.

**Fix.** A leaving node that is up stays in `wanted` until another takes its place. Ending the new node's absence sooner would
have mended only the first case.

**Tests.** `test_replace_copies_each_replica_before_it_drops_one`,
`test_remove_drops_no_replica_while_the_node_that_would_take_it_is_away`.

**Cost.** Such a removal waits for the absent node, for up to `evict_after_s`.
