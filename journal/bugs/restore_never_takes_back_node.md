# A restore never took back a node that it had left out

**Found by** a tester (a model), on real nodes. It came with [this fix](restore_minority_down.md).

**How it showed.** One of three nodes was down for 14 s of the load and returned. Another then died, and nothing was served.

**Cause.** A node counted as silent until a step of the load succeeded on it, and one that is no member gets no step.

**Fix.** The loader probes the spares when it needs one.

**Test.** `test_a_restore_takes_back_a_node_that_it_has_left_out`.

**Cost.** None.
