# A give-up just after a start counts on a dead node

Found by a tester (a model) on real nodes, with `04_give_up_counts_on_a_dead_node.py`. It is open, and has no test.

**How it shows.** n3 is dead, and n1 and n2 start without the shard's folder. The shard is given up within about 2 s of being
reported lost. The answer is 200, and the shard stays lost. A second `give-up` mends it at once, and nothing more is lost.

**Cause.** n3 is not yet known to be away, so `placement/lost.py` names it as a home, and the refill waits for it. By reading,
a node that dies during the refill does the same.

**Why it is open.** No fix was tried. Probing the homes first, as a regrouping does, might refuse a give-up while a replica is
closed, which is when one is needed. It would not help with a node that dies later.
