# The tests of membership waited for one answer and checked the next

- **Found by** a developer (a model), who ran the tests on crowded cores. `test_a_dead_control_node_is_replaced` found the replaced
  node in the list, just after a list without it.
- **Cause.** `settled` waited for an answer with the right nodes, and then asked again. Each node describes the cluster from its own copy
  of the log, with no round, so that it can answer without a majority. The second answer may come from a node that is a step behind.
- **Fix.** It checks the answer that it waited for, with the same assertions. The product is unchanged.
- **Test.** Every test that calls `settled`.
- **Cost.** None.
