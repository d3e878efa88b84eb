# A restore from copies harmed the real cluster, or never ended

**Found by** a tester (a model), with the scripts `restore_from_two_copies_stops_real_cluster` and `restore_hangs_on_dead_originals`.
No release had these bugs.

**How it showed.** A rehearsal from copies of both places wrote a claim into the real snapshots. The real cluster then refused
every move, and stopped serving while its bundle was away. And if the originals hung, the command did its work and never exited.

**Cause.** To shut out [a cluster that runs on without its bundle](replaced_cluster_serves_on.md), a restore also claimed the
snapshots at the place that the log names. It spared them only if it found the real bundle elsewhere, which it cannot where that
path is relative or not mounted. A call to a place that hangs also left a thread that Python waits for at exit.

**Fix.** That change is undone. A restore touches only the places that it is given.

**Not chosen.**

- Claiming only if the given bundle has the logged path. On another machine, a copy can lie at that path.
- Claiming only while the originals show life. A rehearsal beside a cluster whose bundle is away looks the same.
- Claiming only with `--take-over`. A rehearsal beside a running cluster is told to add that, or `--drill`, so one slip would do the harm.

**Test.** `tests/snapshots/test_restore_from_copy.py`.

**Cost.** After any restore from a copy of the snapshots, an old cluster that runs on with the originals and without the bundle
serves people whom the new one erases. That is a known issue. It needs two faults, and this bug needed none.

**Later,** a model tester gave `--take-over` copies of both places beside a running cluster, as someone might who moves to another site. The
command succeeded, the new cluster acknowledged an erasure once the lease had passed, and the old one went on serving that person. A cluster that has
lost its places looked just the same from outside. So `/healthz` now counts the writes to the bundle that the node has seen, and the command refuses
if that count rises while the given bundle stands still. It still touches no original. An old cluster that it cannot reach is not noticed.
