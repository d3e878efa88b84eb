# Nodes gave other top tens for one keyword search

**Found by.** A tester (a model), with the script `nodes_give_other_top_ten`.

**How it showed.** For a tenant at rest on five shards, 90 of 100 queries got other hits from other nodes.

**Cause.** Each node sent its best `candidates` under the statistics of its own shards. One on which the other word was
rarer sent none of the true best.

**Fix.** The merging node works out the most that a match which was kept back could score under the whole tenant's
statistics. If that reaches the last hit that counts, it searches again, and every node scores by those statistics. Asking
for the statistics first would cost every such search two rounds.

**Test.** `test_every_node_gives_the_best_matches_of_the_whole_tenant` in `tests/simulation/reads/test_spread_search.py`.

**Cost.** A search of words over several nodes takes a second round where many hits tie, or the shards differ much.
