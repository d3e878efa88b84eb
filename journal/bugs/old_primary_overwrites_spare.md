# An old primary deleted the writes that only an unfilled spare still had

**Found by** a model tester, who read which peers a replica is compared with after a start, and then wrote a scenario for the simulation.

**How it showed.** Of six nodes one was away, so writes went to two whole replicas and an unfilled spare. The primary then started on a copy
of its disk that was too young for its node to notice, and the backup on an old or empty one. An acknowledged record was gone for good, and
a record that had gained an erased subject was served again. If the backup was only down, the same wrong answers lasted until its return.

**Cause.** A replica that starts was compared only with the trusted ones. So the primary never asked the third disk of those writes, and
later made the spare hold just what it held itself. The gap had always lasted as long as a copy, but a spare now stays unfilled for minutes.

**Fix.** While a shard has fewer trusted replicas than a write has disks, a replica that starts is compared with the spares too. The primary
waits for one that is still loading, and takes it on again. One that is down is merged on its return.

**A second fix.** That comparison left out a spare that had been dropped before the start, and a wanted replica that was still being filled.
With the copies held back, both lost the write and served the erased record in the simulation, as did 824b847f. The comparison now takes in
every holder that a write may have waited for since the shard became short of whole replicas. These two kinds may hold writes that were never
committed, so they pass the same filter as a late merge, which keeps a dead item from replacing one that the shard has served.

**What it costs.** All of this applies only to a start while the shard is short of whole replicas. With a dropped spare down, the first write
took 3.6 s of simulated time instead of 1.0 s. With one that loaded for 40 s it took 40.1 s instead of 0.5 s. And a write that failed on a
former primary now takes effect if that node is being filled at the start, as a call that got 503 may.

**What was left.** If the third disk was down too, the shard answered without the write until that disk returned. And a wanted replica was
still left out if it had joined with no spare and was dropped again. [A later change](../last-copies.md) ended the second gap, and the first
for a write that adds a subject.

**Tests.** `tests/simulation/replication/test_spares_and_old_disks.py`, `tests/simulation/replication/test_unfilled_holders.py`
