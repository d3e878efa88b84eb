# A summary kept the text of an edit that its record no longer had

**Found by** a simulated schedule with its timing shifted, during a profile of searches. It was first taken for a give-up's loss.

**How it showed.** A cut-off primary stored and built a summary that never committed. The shard went on without that node, and the
summary's record was edited. When the node was merged, the summary came in, and kept the earlier text for good.

**Cause.** An edit is reported once, to the artifacts that its shard has at that time. A late merge goes round that report in both
directions, which a trace of each replica's writes of the two items showed. Two siblings followed from it: a late summary outlived the
deletion of its only record, and a summary missed a late edit, since that record had no descendants when it was marked.

**Options.** To build every late artifact again would replace posted texts, and cost a call to a model for each. To mark the parent
records needs new seqnos for them, which could win over a holder that has yet to be merged, and reaches no other shard. The pass over
all records that follows a reload reads the whole tenant, and late merges follow many failovers.

**Fix.** The merge stores a watermark with the lowest seqno that it took, in the same change. The next report checks the records and
artifacts from that seqno on, and clears it. Any primary can go on from the watermark.

**Tests.** The last two of `tests/simulation/replication/test_late_merges.py`.

**Cost.** One pass over the slice's catalog after a merge that brought something. It reads only the items that have changed since.
