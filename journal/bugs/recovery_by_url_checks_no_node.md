# A recovery by URL answered any node's challenge

**Found by.** A tester (a model), from the manual. It is B43, and has no script.

**How it showed.** `efface token recover --url` opened whatever challenge came back. A drill has the same recovery key, so it could pass
the exchange on to the real cluster, and then receive that cluster's new admin token with the operator's next call.

**Cause.** The check of the node's name was optional, and `--url` left it out.

**Fix.** `recover_token` needs the names. The command takes them from DIR or from `--node`, and refuses if it has none.

**Test.** `test_a_recovery_by_url_answers_no_node_that_the_operator_has_not_named`.

**Cost.** Callers that named no node must now do so.
