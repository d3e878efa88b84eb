# Carbons filled the bundle, and no erasure was acknowledged

Found by a tester (a model), with `full_bundle_never_clears`, in [the copies of writes](../carbons.md).

**How it showed.** On seven nodes, 12 MB of writes filled a bundle of that size. Erasures and snapshots then failed too, until it got more room.

**Cause.** Carbons kept no reserve.

**Fix.** Each primary looks at the bundle's disk once a second, and refuses writes but deletions while that is down to its reserve. A
second's writes can pass a very small reserve. Writes still wait until the operator gives more room.
At first status stayed healthy meanwhile. Each primary now posts the problem `bundle_full`.

**Test.** `test_write_backups_leave_the_room_that_erasures_need`.

**Cost.** One look at the free space each second for each shard, from seven nodes up.

**In a bucket,** a [ballast](../bucket-settings.md#the-reserve) now keeps that room. Its test runs against MinIO's quota, in `test_bucket_settings.py`.
