# A node whose disk is only slow still gets searches

Found by a tester (a model). It has no script.

**Cause.** A serving process searches its own replica whenever the gate is open. Past `index_memory_mb` it reads each hit from disk,
on its event loop.

**Tried.** The process timed each turn of its loop that read the disk. Past 0.1 s a read, it sent its searches to the other replicas
first for 30 s. That passed the test. Twenty searches in the simulation, with 0.12 s a read:

| Slow disks of three | Before | With it |
| --- | --- | --- |
| One | All took 1.1 s | The first took 1.1 s, and the rest 0.01 s |
| All | All took 1.1 s | Nine got 503 |

When all disks are slow, as on throttled volumes, a search that is passed on is hedged to every replica and stalls them all. They are
also the witnesses that the next search needs. So slow answers became failures, and it was not landed.

**A likely fix.** Have the nodes report their read times, and go round only a disk that is much slower than its peers'. Or read hits off the loop.

**Test.** `test_searches_go_round_a_slow_disk`, in `tests/known_bugs/test_unfair_waits.py`.
