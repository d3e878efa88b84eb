# Rolling restarts put off the abandonment of a dead node

**Found by** a tester (a model), on real nodes. It is another case of `restarts_reset_eviction`.

**How it showed.** With `encrypt=false`, an erasure waited for a removed dead node for as long as the others restarted in
turn.

**Cause.** Two fixes met. That of the abandonment counted the absence in memory, and the other had just put it into the log.

**Fix.** Both ask `Health.is_long_gone`.

**Test.** `test_rolling_restarts_do_not_put_off_the_abandonment_of_a_dead_node_that_is_removed`.

**Cost.** None.
