# A hedge made a search partial

**Found by** a developer (a model), who ran the client's tests of failover against scripted nodes with random delays.

**How it showed.** Of two nodes, one gave partial replies, and the other whole ones after 100 ms. The client often returned a partial one.

**Cause.** The hedge's partial reply ended the try at the slow node, which then counted as asked.

**Fix.** The node that has answered counts as asked, so the next try goes to the slow one.

**Test.** `test_a_hedges_partial_reply_does_not_count_as_that_of_a_slow_node_with_a_whole_one`.

**Cost.** Such a search waits for the slow node.
