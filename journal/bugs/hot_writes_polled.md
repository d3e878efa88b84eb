# One client's writes of a hot record fenced each other, and then polled

**How it showed.** On the help-desk workload at full size, the writes' p99 was 0.8 s, and 1.6 s during the burst.

**Cause.** Found by reading the client. A write that began while another of its record was under way carried an older `seen`, so it was
fenced, and only then joined the writes that share a try. Those looked every 25 to 50 ms whether their turn or their reply had come. A shared
try could in turn be fenced by a first try, and every second round of a write began with a pause of up to 200 ms.

**Fix.** A write waits for the try of its record that is under way, is woken when that ends, and goes with all that have waited. It waits for
a try for only a third of a second, since that may have gone to a silent node. Each try that is passed doubles that time, up to eight times,
while the record stays contested, so that tries which are only slow do not keep fencing each other.

**What the first fix got wrong.** It passed only first tries. A shared try at a node that answered nothing but probes held all later writes of
its record until it timed out. The longer waits also showed an older fault: a late probe puts all nodes in doubt, and if the crowded node was
heard first, it got the next write too. Such a write now waits up to a quarter of a second for the probe of a node that has room.

**Tests.** `tests/client/test_contests.py`, `tests/client/test_hedging.py`.
