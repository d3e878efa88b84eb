# The test of a crash loop raced the eviction

- **Found by** a model that ran the suite on crowded cores: `test_the_first_node_is_revoked_if_its_store_ends_at_every_start` failed 2 runs of 14.
- **Cause.** The test killed the whole node. Its cold start, which took 4.3 s, four boots and a heartbeat then had to fit into an
  eviction time of 8 s. If they did not, the node was rightly revoked before it could say that its store keeps ending.
- **Fix.** The test ends only the store. Its limits and assertions are the same. It passed 24 runs of 24 on crowded cores.
  Four boots must still fit into 8 s; they took 3.3 s in the run that failed.
