# An old version of a binder paired an erased person with her record

**Found by** a tester (a model), with the script `versioned_bundle_keeps_erased_pair`.

**How it showed.** The bundle's bucket had versioning, so every snapshot was refused. Erasures completed all the same.

**Cause.** Only the snapshots' custodian asked whether the bucket keeps old versions.

**Fix.** Each primary [asks after it has purged its facts](../bucket-settings.md), and no bundle is begun in such a bucket.
A move away from it would have freed the erasures, so that needs `--abandon`, which certificates list.

**Test.** `test_with_no_snapshots_no_erasure_completes_while_the_bundle_keeps_old_versions`.

**Cost.** One request to the bucket for each shard's purge.
