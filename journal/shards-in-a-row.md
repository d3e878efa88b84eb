# A cell's shards are numbered in a row

**Problem.** A shard runs in store `number % stores`, and loads on one thread. Release 0.4.0 numbered the shards so that they were even over
two to four stores, but a machine of eight cores has six. In the plan for 45 nodes, 42 had two or three shards in one store even with eight stores.
Two small shards started in 12 to 13.5 s in one store, and in 5.7 to 6.0 s in two.

| Option | Verdict |
| --- | --- |
| Number them for more counts of stores | No order that takes the cells in turn is even for all counts |
| Choose a shard's store on each node | Callers work the store out from the number, so it would need a table in the cluster state |
| **Numbers in a row, where each node is in one cell** | Chosen. The others were only reasoned about |

By itself that put a new cluster's first eight tenants on the same three nodes, since tenants took the shards by number. So they now take the cells in turn.

**Versions.** The placement is worked out from the log's first entry, so a changed rule would move the shards of a cluster that exists. Both rules wait for
version 8. A new cluster's first entry now sets its version before `Found`, where it used to do so after. An upgraded cluster keeps its numbers, and gains nothing
until it is restored.

**Tests.** `tests/control/test_first_placement.py` and `tests/simulation/upgrades/test_versions.py`.
