# A backup that was started late wiped itself before it was merged

Found by a tester (a model), on real nodes.

**How it showed.** One node was down for some writes, and all folders were backed up. That node and another were later started with
`--trust-disk`, and the rest 30 s after them. The cluster was healthy, and lacked those writes, though two backups had them.

**Cause.** The trusted node had copied its lagging replica to a spare. The late nodes counted as old disks, saw two trusted replicas,
and revoked themselves before their stores opened. The log said that a merge was owed to them, and they did not look.

**Fix.** After a trusted start, a node keeps its key while a shard that its disk has is owed a merge with it. It waits for
`evict_after_s` at most, as the cluster does for a node that is away. A node whose key is beyond recall does not wait.

Putting that into the rule for revocations would change how old logs replay.

**Test.** `test_a_backup_that_starts_late_keeps_its_key_until_its_writes_are_merged`

**Cost.** Erasures wait for that merge. One that takes longer than `evict_after_s` is given up, which is [open](slow_merge_loses_its_key.md).
