# A node whose disk was only slow still got searches

Found by a tester (a model). It has no script.

**Cause.** A serving process searched its own replica whenever the gate was open. Past `index_memory_mb` it read each hit from disk,
on its event loop.

**Tried.** The process timed each turn of its loop that read the disk. Past 0.1 s a read, it sent its searches to the other replicas
first for 30 s. That passed the test. Twenty searches in the simulation, with 0.12 s a read:

| Slow disks of three | Before | With it |
| --- | --- | --- |
| One | All took 1.1 s | The first took 1.1 s, and the rest 0.01 s |
| All | All took 1.1 s | Nine got 503 |

When all disks are slow, as on throttled volumes, a search that is passed on is hedged to every replica and stalls them all. They are
also the witnesses that the next search needs. So slow answers became failures, and it was not landed.

**Fix.** A search that must wait for the disk runs in a thread. A node's disk probe reads a page back, so a disk that reads far more slowly
than its peers' makes the node [slow](../slow-nodes.md). A slow node passes every search that it cannot finish at once to the other replicas.
When all disks are slow, no node is named, and no search is passed on.

**Tests.** `test_searches_go_round_a_slow_disk` and the test after it, in `tests/simulation/availability/test_round_slow_nodes.py`.
