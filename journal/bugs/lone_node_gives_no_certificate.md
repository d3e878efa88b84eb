# A lone node that had admitted two gave no certificate

Found by a tester (a model), with the script `lone_node_gives_no_certificate`.

**How it showed.** Certificates got 503 while neither new node had started. Once both were removed, `cluster.pub` refused them.

**Cause.** The third admission raised the number of signatures to two, in the cluster and in `cluster.pub`, with one node to
sign. Its removal lowered the number in the cluster alone.

**Options.** No file written at that `add` can accept the lone node's signature now and refuse it once the others run. So either
certificates wait, or the founder can certify alone in a cluster of three, or the step is refused. It is refused.

**Fix.** `cluster add` waits up to 45 s for the second node to start, and otherwise names the cure. A lone node that was given
two by the API, which writes no `cluster.pub`, signs alone. Two nodes go on signing together once a third that never started is
removed (`signers.signatures`).

**Tests.** `test_a_lone_node_takes_no_third_before_the_second_has_started`, `test_nodes_that_never_started_hold_up_no_certificate`,
`test_two_nodes_go_on_signing_together_once_a_third_that_never_started_is_removed`.

**Cost.** To grow from one node, start the second before adding the third.
