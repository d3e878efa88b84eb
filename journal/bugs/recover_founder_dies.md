# `recover` was refused for good after its founder died

Found by a tester (a model), with the script `recover_founder_dies`.

**How it showed.** The founder of a new control store acknowledged an erasure, and died before any other node had its
entry. Every later `recover` said that another node had taken over the bundle.

**Cause.** The nodes judged the bundle by their own log's generation. The founder had written the next one, so it looked
like a restore.

**Fix.** If the bundle was last claimed by a recovery, the asked node reads on in it, as far as any restore. It judges the
bundle, and the majority of all nodes, by the state after those entries, and takes them before it founds the next era.

**Test.** `test_it_is_run_again_when_its_node_dies_with_entries_that_only_the_bundle_has`.

**Cost.** The other nodes skip an era, so they fetch the log anew and have their replicas compared.
