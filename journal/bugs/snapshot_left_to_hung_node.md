# A snapshot was left to a node whose writes were known to hang

**Found by** the full test run, in `test_the_role_passes_on_from_a_node_whose_writes_hang`.

**How it showed.** The snapshot never ended. The test had passed only because the replicas take turns by the clock.

**Cause.** The leader asked a replica's node whether it sees the places, and not whether it can write to them. A task is
never given up while it runs.

**Fix.** The leader does that node's part itself. [A later fix](snapshot_waits_for_hung_writes.md) covers a hang that
nothing has shown yet.

**Test.** `test_no_part_of_a_snapshot_is_left_to_a_node_whose_writes_are_known_to_hang`.

**Cost.** Nothing.
