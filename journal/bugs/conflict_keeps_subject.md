# A write that was answered `conflict` had added its subject

**Found by** two testers (models), each with a script named `conflict_keeps_subject`. It came with the fix of
[`dirty_read_outlives_erasure`](dirty_read_outlives_erasure.md), and was in no release.

**How it showed.** An update with `if_version` and a new subject was cut between its two steps, by a job's result or by a
failover. Another writer updated the record, and the retry got `conflict`. The subject stayed, and that person's erasure
destroyed a record that had never held a word of theirs.

**Cause.** The first step left no trace of whose it was. The fence refused the second step, or the retry, as a write that
had not been stored, so the client took a new `seen` and began afresh.

**Fix.** The first step stores the write's mark: among the record's `writes`, and as `begun`, which job results keep and
any stored write clears. While it is there, a try with that mark passes the fence and finishes the write, on any primary.
After another write the try gets `"doubt": "replaced"`, and the Python client raises `Unavailable`.

| Rejected | Why |
| --- | --- |
| Job results wait for the lock, or the second step skips the fence | Neither outlives the primary |
| The mark in `writes` alone | A lone writer's retry would raise after a failover |
| A get lists the subject after the first step | It would show a person's id before it is committed |

**Tests.** `tests/simulation/reads/test_dirty_reads.py`: a job result between the steps, and a failover followed by nothing, a
job result, an update or a repeat.

**Cost.** A fenced record is read once more.

**Left.** A write that ends in doubt may leave a subject that lineage lists and a get does not.
[That was ended later](subject_of_a_cut_write.md).
