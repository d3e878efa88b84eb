# What a bucket's own settings can do, and who looks

**Problem.** Only the snapshots' code asked a bucket anything, and only about versions. So [old versions outlived erasures](bugs/versioned_bundle_keeps_erased_pair.md)
in a cluster with no snapshots, [a lifecycle rule](bugs/expiry_rule_stops_erasures.md) destroyed every snapshot, and [a quota](bugs/full_bundle_never_clears.md) stopped erasures.

**Decision.** A setting that would make a certificate false is checked before each receipt. One that only loses data is refused before the place is
given any. Since settings change, the tail's last writer also looks every 30 s, and warns.

| Setting | Options | Choice |
| --- | --- | --- |
| Versioning | A periodic look alone leaves a gap before a receipt. | One request for each shard's purge, after its last write. The founding asks too. |
| Object lock, replication | Asking for each costs two more requests a purge. | Both need versioning, so they are read only to give the right advice once that is found. |
| A lifecycle rule that is added later | Refusing snapshots then would leave a cluster with no new backup, for a loss that is weeks away. | A warning. A lost marker is written again if the leader's heartbeat is there, and lost files count as damage. |
| A rule that may not be read | The rights that 0.3.0 asked for do not cover it, so a refusal would stop those clusters. | The bucket is used as before. But a `HEAD` of the anchor needs no further right, and its `x-amz-expiration` names a rule that will delete it. |

## The reserve

The plan was eight objects of 8 MB, of which each write that meets the quota deletes one. MinIO's source showed why that fails. It compares a write's size
and a count of used bytes with the quota, and that count comes from a background scan. While it lags, one write would delete all eight, and later each
would fit by itself, so clients would write on and use up the room for good. One object of 64 MB is taken only if all of it fits.

The lag remains. Erasures wait until the server has counted the deletion, and writes of more than 64 MB between two counts pass the reserve.
With MinIO's fastest scan, the test's two waits take about 20 s together. A bucket that never had room for the ballast is used without one.
