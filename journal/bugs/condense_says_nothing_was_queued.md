# `condense` said that it had queued nothing

Found by a tester (a model).

**How it showed.** On 500,000 records the call outlasted its time limit, was sent again, and reported too few summaries or none.
`jobs retry` and `reembed` counted in the same way.

**Cause.** Each try counted only what the tries before it had left.

**Fix.** All tries of a request share a `request_id`, and each primary keeps a tally for it as the work is stored (`shard/jobs/tallies.py`).
`reembed` now reports the tenant's size, which no try changes.

**Options.** Counting what waits at the end misses what workers have finished. Pages would keep each call short, and still lose the count of
a page whose reply is lost. A stored tally would survive a failover, at the cost of one more replicated item for each summary.

**A second fault.** With the count mended, the script failed on a crowded machine with "no node could answer": the work took more than
the client's `retry_s`, which is 20 s on the command line. So a tenant that was large enough always got an error from a healthy cluster.
The client now asks in pages of about 3 s, each with its own `retry_s`, and a primary ends its stint at the watermark. The tally still
covers a page whose reply is lost. A client that simply waits longer could not tell a busy node from one that hangs, and a proxy would cut it off.
After a loss, a shard's recheck has no watermark, so it is not cut into stints.

**A third fault.** The tally was in the primary's memory, so a failover during the call made the count too low.

The tally is now stored, in the same replicated change as the work that it counts. Summaries are counted where they are stored, at the tenant's
first shard, and only when they are new there. A tally beside the watermark, at the records' shard, would have missed a summary whose reply was lost.

An item for each request would have to be found and dropped again, which takes a scan and a purge. So each slice has 16 fixed places, and a new request
takes the oldest. They are watermarks, which snapshots, moves and restores know already. The cost is two small items for each summary that a client's
`condense` posts; the nightly job writes none. A tally is forgotten once 16 later requests have queued work in the tenant, or 30 minutes after it last rose.

**Tests.** `tests/simulation/writes/test_queued_counts.py`.
