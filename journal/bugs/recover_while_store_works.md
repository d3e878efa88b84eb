# `recover` stopped a working cluster, and reported success

Found by a tester (a model), with the script `recover_while_store_works`.

**How it showed.** Only the first node's path to an outside etcd was cut. `cluster recover` was not refused, that node
became the only voter of a store that it could not reach, and the command exited with 0 at once.

**Cause.** The asked node judged the store by its own append alone. And the command took the former voters, which serve
for some seconds more, for the new ones.

**Fix.** Every voter tries an append, and one success refuses the recovery. A node that cannot read the outside etcd
begins none, so the command asks the next. The command waits until no node says that it makes or awaits a new store.

**Tests.** `test_it_is_refused_while_an_outside_etcd_works_for_other_nodes`,
`test_no_node_leaves_an_outside_etcd_that_is_away`, `test_the_former_voters_still_serving_is_no_success`.

**Cost.** The command takes at least four seconds.
