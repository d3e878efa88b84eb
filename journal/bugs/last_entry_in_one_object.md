# One deleted segment let a restore undo a deletion

**Found by** a tester (a model) who checked a stated limit against the earlier promise, before any release.

**Cause.** The loss or return of any one object must be harmless or noticed. A binder had [its count](old_binder_passes_for_latest.md)
for that. Only a later entry or a checkpoint names an entry, so for up to a minute a shard's last one rested on one segment. If that
or all of `recovery-log/` was deleted or put back, and the nodes were lost, a restore served the deleted record and said nothing.

**Fix.** While there is no mirror, each segment with a shard's entries has a copy under `recovery-copies/`, written at the same time.
`test_no_one_object_or_folder_of_the_bundle_takes_the_last_entry_along` has the cases. The check of a bucket's lifecycle rules now knows
both folders, and `counts/`.

| Option | Cost | Verdict |
| --- | --- | --- |
| A count after the segment | A second round trip before each reply | Not built |
| A count beside it | A crash between the two would look like a loss | Not built |
| A copy in the snapshots' place | Writes would stop while that is away | Not built |
| A second writer | 25.7 ms of CPU a write against 22.4, in one pair of runs | Replaced |
| One writer, two objects, one reading of the gate | 24.6, 23.6 and 25.0 ms against 26.9, 25.6 and 23.1 | Built |

Those are `benchmarks/writes.py` on two crowded cores, where the noise is larger than either difference. A folder's append alone took 1.45, 1.24 and 1.06 ms of
CPU for two files, against 1.05, 1.04 and 0.98 for one. It makes two syncs, one after the other.

A bucket with no mirror gets a pair every 33 ms, where it got one object every 20. That is at most 60 PUTs a second for 50, and 30 GETs for 50.
Under load a reply, an erasure's too, should wait about 7 ms longer for its turn, and then for the slower of two PUTs. That was not timed.
