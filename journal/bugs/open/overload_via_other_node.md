# Searches that come through another node are never shed

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** high (plain use: one busy tenant, on a cluster with more nodes than replicas, behind a load balancer or
spread). Not on the list; nearest group 3.4.

**Promises:** P186 ("Excess searches get 429 within about 50 ms ... Erasures do not wait in that queue"), P170, P97.

**Trigger:** five nodes, all up. 1,500 connections search one tenant through the two nodes that do not hold it. Each
waits for its reply and backs off 0.1 to 0.3 s after a refusal.

**How it showed:** not one 429. The tenant gets about 7,000 replies of 503 after 1 s, and its 200s take 1.4 to 1.8 s.
**A quarter to a third of another tenant's erasures fail** ("cannot reach a majority of the control nodes", or no answer
in 10 s) and the rest take 1 s. Its searches get 503 too.

**Likely cause (by reading):** the queue limit is only in `server/http/batches.py`, at the node that has the HTTP
request, where a remote search costs almost nothing. The replica's `server/search.py` `_gather` runs every `Gather` in
order of arrival, with no limit or deadline, also those whose caller gave up long ago; `scatter.py` `_hedge` triples
them after 150 ms. `Witness` calls go to the same process over the same connection, behind them, so rounds (0.5 s) and
`announce` (1 s) time out. Three replicas are a majority of five voters.

**Seen:** 2 of 2 (12 of 37 and 9 of 34 erasures failed). The control (the same load sent to the three holders): 151,365
replies of 429 at a median of 34 ms; 172 of 172 erasures, median 28 ms.

**Test:** `test_too_many_searches_through_nodes_with_no_replica_fail_no_erasure` in `tests/known_bugs/test_overload.py`,
expected to fail.
