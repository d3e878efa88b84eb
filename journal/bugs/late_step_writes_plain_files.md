# A late step of a snapshot wrote plain files behind a purge

**Found by** the simulation, in a random schedule of nine nodes with `encrypt=false`. The worse case was found by reading on.

**How it showed.** A verification of the snapshots found two files that no key file listed, and the erasure was purged again.
It looked like a purge that had missed two rows, but the files were written after the purge had listed the folder.

**Cause.** Before it purges plain files, the leader waits for the tasks that are running on the shard's holders and on itself.
A deposed leader's step was still on its way, and began just after that wait. It read after the erasure, so it held nothing erased.

The wait also leaves out an earlier leader that does a step itself for a shard which it does not hold. A folder's claim shuts that
one out, and a bucket has no claims. If it stalled between reading a person and reserving the file, her text landed after her
certificate, and stayed until the next sweep of the archive, or her tenant's next erasure.

**Fix.** The wait carries its turn, and a worker then refuses the same leader's earlier tasks. A task that changes plain files
asks the log whether a later leader has begun. In a bucket, a step asks again after it has reserved each file, and also whether its
replica is still a holder. So either the purge finds the reservation and buries it, or the step finds that it is too late.

**A wrong try.** Asking every task for a holder stopped a restore, whose first thinning runs on the leader with no replica.

**Tests.** `tests/simulation/snapshots/test_late_snapshot_tasks.py`. The schedule runs as before up to the failure, and passes with only this change.

**Cost.** With `encrypt=false` in a bucket, one question to the log for each file. A reservation that is refused its text may still
make one verification fail and be repeated.
