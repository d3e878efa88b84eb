# An old bundle passed for the original

**Found by** a reviewer (a model), in [the limits that were given up](../limits.md).

**How it showed.** In the simulation, the snapshots were put back from before an erasure. So was either the bundle's `tail` alone, or the whole bundle as
0.2.0 writes it. The restore served the person again, and no certificate showed a doubt.

**Cause.** A tail with a new time looks like a write that was slow, for 16 minutes. A tail of 0.2.0 has no record of its place or time at all, and the
restore took the lack of evidence against it as evidence for it.

**Fix.** The note of the bundle's position, which an erasure's reply already waited for in the snapshots' place, now also goes beside the tail. A tail that
is behind that note is a copy. A restore of a tail with no `home` goes on with one command, and is logged as resting on trust. Its claim keeps
that mark, so that a second try does not lose it.

| Option | Why not |
| --- | --- |
| Ask for `--trust-backup` for every bundle of 0.2.0 | An ordinary restore must stay one command, and a word that is always needed tells nothing apart. |
| Compare the times of 0.2.0's other objects with its log | `rsync` and `aws s3 sync` put back only what has changed. |
| Write the note within each swap of the tail | Every erasure would wait for a third write in a row. The two notes are written side by side. |

**Tests.** `tests/simulation/proof/test_doubted_restores.py`. `test_a_clone_of_the_blocks_at_the_originals_mount_point_cannot_be_told_from_it` pins what stays.

**Cost.** One more small write to the bundle whenever its log grows. In a cluster with no snapshots, an erasure's reply waits for that write. After any restore of a
cluster that 0.2.0 last ran, certificates list `the cluster before its restore`, and no case counts as whole.
