# One client's writes of a hot record fenced each other, and then polled

**How it showed.** On the help-desk workload at full size, the writes' p99 was 0.8 s, and 1.6 s during the burst.

**Cause.** Found by reading the client. A write that began while another of its record was under way carried an older `seen`, so it was
fenced, and only then joined the writes that share a try. Those looked every 25 to 50 ms whether their turn or their reply had come. A shared
try could in turn be fenced by a first try, and every second round of a write began with a pause of up to 200 ms.

**Fix.** A write waits for the try of its record that is under way, is woken when that ends, and goes with all that have waited. It waits for
a first try for only a third of a second, since that may have gone to a silent node.

**Tests.** `tests/client/test_contests.py`.
