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

**What is left.** If a node dies after the give-up and before the refill ends, the shard is `lost` until that node returns or the operator
gives it up again. Not tried: going on unasked would discard that node's copy. `test_a_refill_goes_on_without_a_node_that_dies` shows it.
