# A give-up counted on a node that had just died

- **Found by** a tester (a model) on real nodes, with `04_give_up_counts_on_a_dead_node.py`.
- **How it showed.** n3 was dead, and n1 and n2 started without the shard's folder. The shard was given up within about 2 s of being
  reported lost. The answer was 200, and the shard stayed lost until a second `give-up`.
- **Cause.** n3 was not yet known to be away, so `placement/lost.py` named it as a home, and the refill waited for it.
- **Fix.** The give-up knocks at each node that it would name, and answers 503 if one is silent. A few seconds later that node counts as away.
- **Not chosen.** Probing the replicas, as a regrouping does, would refuse while one is closed, which is when a give-up is needed.
  Leaving a silent node out would discard its copy though it may only be slow.
- **Test.** `test_a_give_up_counts_on_no_node_that_has_just_died`
- **Cost.** A node with a cut link to a living home refuses the give-up, and names that home.

**A node that dies during the refill.** The shard used to stay `lost` until that node returned, since going on unasked would have discarded its
copy. After 10 s the cluster now begins the refill again without it, and notes that its copy is to be merged on its return.
`tests/simulation/restores/test_reload_faults.py` has both cases.
