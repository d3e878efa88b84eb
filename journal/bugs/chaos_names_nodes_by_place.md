# A fault run judged a node by another's answers

**Found by** a developer (a model), in a rehearsal of the large run.

**How it showed.** In the round `zone`, `efface chaos --cluster` said 569 times that a destroyed node was "called revoked, but was up".

**Cause.** It took the first URL for n1, and so on. The large run lists some of the URLs, from the last. So it could also have excused a wrong revocation.

**Fix.** It asks the cluster for the names. With those, the same history has no violation.

**Test.** `test_a_running_cluster_is_loaded_over_tls_and_judged_again_later`, and the case `revoked_while_the_url_in_its_place_answers`.

**Cost.** One call before the load.
