# A collapsed search showed a record's second-best chunk

**Found by.** A model tester, who compared random searches on five real nodes with a plain model of BM25.

**How it showed.** On a tenant with four shards, 4 of 300 searches differed from the model. A record stood too low, with the score
of a chunk that was not its best. In that run, the tenants with one shard or five gave the right answers.

**Cause.** Each node keeps one chunk of a record, so it needs the whole tenant's statistics to choose. The round that counts
them was skipped if some node held all the tenant's shards. But a node that holds only some of them still searches those
itself, so several nodes chose, each under its own statistics.

**Fix.** The merge asks again whenever several nodes have collapsed their matches without the tenant's statistics. The answer
thus no longer depends on a guess of how the search will be routed.

**Test.** `test_a_collapsed_search_shows_the_best_chunk_of_each_ticket_through_any_node` in `tests/simulation/reads/test_hit_meta.py`.

**Cost.** Such a search takes two rounds, as it already did on a tenant that fits on no node.
