# `cluster remove --wait` went on waiting after the node was gone

**Found by** a tester (a model), once, while five nodes shrank to three under two erasures a second.

**How it showed.** The command had not returned after 200 s. It said that the nodes' load was being compared.

**Cause.** It waited for every change, and so for the nodes to be even. A shard with an open erasure does not move for ten minutes.
In the simulation, under a stream of erasures, the node was gone after 7 s and that line still stood after 60 s.

**Fix.** Only `add --wait`, which promises the new node its share, waits for that.

**Test.** `test_only_a_new_node_waits_until_the_load_is_even`.

**Cost.** Replicas may still move between the other nodes after `remove`, `replace` or `rotate-data-key` has returned.
