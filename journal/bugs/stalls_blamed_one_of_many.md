# A node was named slow although all stalled alike

**How it showed.** In the simulation, with every link lossy and every node stopped for about 80 ms three times a second, one run in
about 200 named a node for its cores.

**Cause.** A node must stand out for 0.8 s, which is meant to take several tests. But the peers' answers came seconds late, so two
comparisons filled that time. One stall is enough to spoil a test, and the node was unlucky in each.

**Fix.** The last check of the cores is now two tests with no pause between them. One stall cannot spoil both, and a starved node fails
both. Naming such a node takes one test longer, about half a second.

**Tests.** `tests/simulation/availability/test_slow_nodes.py`, which has that case on one seed.
