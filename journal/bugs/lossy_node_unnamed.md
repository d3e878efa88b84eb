# A lossy node went unnamed while processes stalled

- **Found in** [the measurements of slow nodes](../slow-nodes.md#beside-busy-peers).
- **How it showed.** All simulated nodes stood still for about 50 ms in each 300. A loss of 20% on one was named within 15 s in 6 of 16 runs.
  With that loss on all three, one was wrongly named in 8 of 16.
- **Cause.** A ping that is sent again takes 200 ms, so it mostly met a stall and was discarded. A lossy node thus passed its test.
- **Fix.** While the kernel resends over 3% of the node's packets, only the length of both ends' stalls is taken off a trip, and the test lasts up to 0.8 s.
  The first alone left one wrong run in 16 of each kind. With both, all 16 were right, with a loss on none, one and all.
  Of nine crowded real nodes, the lossy one was named after 5 s, and no other.
- **Test.** `test_only_a_lone_lossy_node_is_named_while_all_nodes_keep_stalling` in `tests/simulation/availability/test_slow_nodes.py`.
- **Cost.** None on a link that loses nothing.
