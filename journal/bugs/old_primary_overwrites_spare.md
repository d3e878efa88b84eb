# An old primary deleted the writes that only an unfilled spare still had

**Found by** a model tester, who read which peers a replica is compared with after a start, and then wrote a scenario for the simulation.

**How it showed.** Of six nodes one was away, so writes went to two whole replicas and an unfilled spare. The primary then started on a copy
of its disk that was too young for its node to notice, and the backup on an old or empty one. An acknowledged record was gone for good, and
a record that had gained an erased subject was served again. If the backup was only down, the same wrong answers lasted until its return.

**Cause.** A replica that starts was compared only with the trusted ones. So the primary never asked the third disk of those writes, and
later made the spare hold just what it held itself. The gap had always lasted as long as a copy, but a spare now stays unfilled for minutes.

**Fix.** While a shard has fewer trusted replicas than a write has disks, a replica that starts is compared with the spares too. The primary
waits for one that is still loading, and takes it on again. One that is down is merged on its return.

**What is left.** The comparison leaves out a spare that had been dropped before the start, and a wanted replica that was still being filled.
Either may hold writes of earlier terms that were never committed, so it cannot simply be merged in the same way.

**Test.** `tests/simulation/test_spares_and_old_disks.py`
