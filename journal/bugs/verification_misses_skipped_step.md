# Verification missed a skipped fsync, and a file that was deleted as it was

**Found by** a developer (a model), who took both for [limits](../verification.md). A reviewer (a model) [showed that they are not](../limits.md).

**How it showed.** In the simulation, one node's purge was made to skip its `fsync`, or the zeros in a file that it then deleted. The erasure completed while
the text was on the disk. No release is known to have skipped either.

**Cause.** The verifier reads through the page cache, and only the files that are left.

**Fix.** The verifier syncs each file that it has judged, before its notes count. An emptied file is read back and synced before it is deleted. If it holds
anything, an error is logged and the whole file is overwritten.

**Not chosen.** Overwriting every emptied file again, which would double those writes.

**Tests.** `tests/simulation/erasure/test_freed_blocks.py`.

**Cost.** One more `fdatasync` for each file that a verification judges, nearly always of a clean file, and one read of each emptied file. It was not timed.
