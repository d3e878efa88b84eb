# Searches that came through another node were never shed

**Found by** a tester (a model), on real nodes.

**How it showed.** 1,500 connections searched one tenant through two nodes that do not hold it. None got 429, about 7,000 got
503, and a quarter to a third of another tenant's erasures failed.

**Cause.** The only queue limit was at the node with the HTTP request, where a remote search costs almost nothing. The
replica ran each `Gather` as it came, and the witnesses' calls waited behind them on the same connection.

**Fix.** `server/gathering.py` runs them in slices, takes tenants in turns, and refuses those that are overdue in a standing
queue. If every replica of a shard refuses, the client gets 429, and not a partial reply.

**Test.** `test_too_many_searches_through_nodes_with_no_replica_fail_no_erasure` in `tests/cluster/test_overload.py`.

**Cost.** One or two readings of the CPU clock for each search that is passed on.

That queue has since become part of `server/fair_queue.py` ([One queue for searches](../search-queue.md)), which passes the same test.
