# Many changes of language shut out a neighbour's searches

**Found by** a tester (a model), with `language_neighbours.py`.

**How it showed.** While 100 tenants of a shard changed their language, another's searches got 503.

**Cause.** They were listed among the 64 tenants that a shard can name as hiding. Past that, all tenants wait.

**Fix.** A shard publishes the position of its oldest unfinished change. Only tenants whose language has changed since then wait.

**Test.** `test_a_tenant_is_searched_however_many_others_change_their_language`

**Cost.** None.
