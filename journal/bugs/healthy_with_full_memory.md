# The cluster was healthy while every write got `memory_full`

**Found by** a tester (a model), who limited the store processes' address space.

**Cause.** The steward judged the node's memory by its own process. And even with the warning on every node, the cluster was healthy.

**Fix.** Each process tells of its own memory in its checkup. A shard that refuses writes is a problem, by the rule that its
primary uses (`too_many_short`). One short member of three is still only a warning.

**Test.** `test_the_cluster_is_not_healthy_while_its_stores_alone_are_too_short_of_memory_to_write`.

**Cost.** Every process now reads the kernel's figures, about once a second.
