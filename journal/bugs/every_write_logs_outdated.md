# Every write added an entry to the control log

**Found by** a tester (a model), with the script `every_write_logs_outdated`.

**How it showed.** A node came back without its `shards` folder while some shards were empty. Each later write to those added an entry
to the log, and took twice as long.

**Cause.** The node was listed as emptied, but stayed trusted where it had lost nothing. The primary
[logged it as outdated](returning_disk_passes_for_whole.md) at each commit, and the cluster state ignores that for a trusted node.

**Fix.** The primary leaves trusted nodes out. To change the list would change how old entries replay.

**Test.** `test_writes_to_a_shard_that_was_empty_when_a_folder_was_lost_add_nothing_to_the_log` in `tests/simulation/replication/test_emptied_shards.py`.

**Cost.** None.

**A wrong guess.** A primary that has put nothing in its term logs no `Outdated`, so a retry seemed able to slip by. It cannot: a repeat is put again.
