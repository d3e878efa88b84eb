# After a give-up, summaries went back to text that an edit had removed

Found by a tester (a model), on real nodes.

**How it showed.** A spread tenant's first shard was given up. Its summaries came from the snapshot, with text that had since been
edited out of records on the other shard. Sending the writes again and `condense` did not help, and no job was queued.

**Cause.** An edit is reported once. The other shard had cleared its marks, and a write that is sent again changes nothing.

**Fix.** Once after each reload, the first shard asks about all its remote records, and reports to itself those whose text was ever
changed. A watermark says that it is done, so a failover or another loss begins it again. A restore is a reload too. The nightly
job made up for a loss in this way already, and the two share `watermarks.py`.

Asking at each term's start would need no watermark, but would read every remote record at each failover.

**Two more of the kind,** from the tester of that fix. Both were there before it.

- A snapshot is not of one moment. It could hold a summary from before a report, and the record from after it, with its mark
  cleared. So the pass is made in every tenant with recipes, and over the shard's own records too.
- A record that another shard had lost was sent again as edited, and was new there. One that has outlived its artifacts now counts
  as rewritten. [A lost reply](summary_of_a_lost_reply.md) of a record that the snapshot had needed a fix of its own.

A third tester found that a record which had moved since the snapshot lost the version of its last edit as it became a remote record, so
the pass skipped it. The mover and the refill now make that body with one function.

**Tests.** `tests/simulation/lineage/test_lost_edits.py`.

**Cost.** One reading of the first shard's records, in each tenant with recipes, after a restore or a give-up. A summary may be rebuilt once without need, if a
parent was edited before its build and has only gained replies since.
