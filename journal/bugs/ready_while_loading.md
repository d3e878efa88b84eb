# `/readyz` gave 200 while the node had no replica loaded

Found by a tester (a model), with the script `ready_while_loading`.

**How it showed.** A node crashed and started at once, and its replicas took over 2 s to load. It said that it was ready for up to
19 s with no replica in sync, so a rolling restart went on to the next node and writes stopped. A start of all nodes did the same
on a node that loaded more slowly than its peers.

**Cause.** Just after a start the log still trusts the node's replicas, and the node took that for having caught up. Its primaries
then dropped it, after which "every trusted replica is loaded" was true of no replica at all.

**Fix.** A node has caught up only once each of its replicas is trusted and serving at the same moment (`server/service.py`).

**Not done.** Asking that afresh at every request would make all holders of a lost shard unready, and a load balancer would then send
the other tenants nowhere.

**Test.** `tests/simulation/availability/test_readiness.py`.
