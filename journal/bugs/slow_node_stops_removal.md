# A slow node stopped removals, rotations, rebuilds and moves

**Found by** a tester (a model), with `slow_node_stops_removal.py`.

**How it showed.** One node of four stayed slow, and a sound one was replaced. It kept its replicas and its key for
ever. The simulation then showed the same for `rotate-data-key`, for the key of a swapped disk (for which erasures
wait), for a rebuild, and for a new node's share. And `--wait` never returned while any node was slow.

**Cause.** Each of these waits until the wanted replicas are trusted, and a learner never is. The balancer took a
learner for a repair that was under way.

**Fix.** `steering.awaited` takes the slow replica back into the commit for the last step of such work, once all copies
are made. Counting a learner as a copy would have been simpler, but it may lack acknowledged writes, and keys are
destroyed on that count. The balancer, `status` and `--wait` take a learner and its whole spare to be in place.

**Test.** `tests/simulation/availability/test_work_beside_slow_nodes.py`, and `tests/cli/test_waiting.py`.

**Cost.** A shard's writes wait for the slow node during that step, which took under a second in the simulation, and
throughout a rebuild. From five nodes up its spare is then filled anew, and certificates wait for that as they did the
first time.
