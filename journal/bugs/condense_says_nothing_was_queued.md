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

**Left.** The tally is in memory, so a failover during the call makes the count too low. The manual says so.

**What a cure would take.** The count must be stored in the same replicated write as the work, or a failover between the two loses or doubles it.
`condense` posts its summaries at the tenant's first shard, and keeps its watermark and tally at the records' shard, so a tally beside the
watermark would miss a summary whose parents are erased before the repeat. The first shard would have to keep an item for each request, changed with
each summary or batch of retried jobs, and drop it some minutes later. That is a new stored item, which snapshots, moves and restores must all know. It was not tried.

**Tests.** `tests/simulation/test_queued_counts.py`.
