# A starved node delays its shards' writes

A write waits for every member until the node [is named as slow](../../slow-nodes.md#beside-busy-peers), which takes 2 to 4 s. A verdict needs
0.8 s of failed tests, and two peers that pass theirs. A sooner one would blame nodes for a hiccup.

**What we tried.** `benchmarks/sick_ward.py --nodes 9 --sickness starved_cpu --sick-s 30`, on eight cores that had other work. The node was
not named, and the writes' p99 was 29 s. But with no sickness it was over 20 s too, so the load was too heavy for that run to tell anything.
Nothing was changed. It needs a run on cores that nothing else uses.
