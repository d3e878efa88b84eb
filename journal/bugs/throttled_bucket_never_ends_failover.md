# In a bucket that refused some calls, a failover never ended

- **Found by** a tester (a model), with a limit of 200 calls a second.
- **How it showed.** 100 s after a node's death, two shards' erasures were not complete, after 24,000 reads of a log that had grown to 3,000 segments.
- **Cause.** One refused read threw away all that a shard had read. So it was with the control log's runs, and with the recovery segments and write backups of a shard that is reloaded.
- **Fix.** Each such read is repeated by itself, with pauses that double. [What has been read is kept and shared](../shared-reads.md).
- **Test.** `test_the_shards_of_a_failover_read_each_segment_once`, which refuses a quarter of the reads.
- **Cost.** A place that goes away in the middle of a read is reported 3 s later.
