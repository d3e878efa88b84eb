# A node that is cut off takes a token that has been revoked since

Found by models that compared the manual's pages (row D18 of [the outcomes](../../outcomes.md)).

**Cause.** `/v1/cluster`, `/v1/cluster/recover` and `/metrics` must answer with no majority. After a freshness round that fails,
they judge the token by the node's own log. They show no tenant's data.

**Tried.** Both were run in the simulation only.

1. The three calls get 503 unless the round succeeds. That passed the test, and failed
   `test_a_node_with_no_majority_still_says_what_is_wrong`. `cluster recover` would be refused whenever it is needed.
2. After a failed round, the node applies the bundle's later entries to a copy of its state, and refuses a token that they revoke.
   A shared bundle has every acknowledged revocation. It must apply them, and not only look for the id, since the state refuses
   the removal of the last admin token. That passed the test, and those of tokens and of recovery.

| With the second, the cut-off node | Revoked token | `/v1/cluster` with a valid one |
| --- | --- | --- |
| sees the bundle | 401 | 0.5 s |
| gets errors from the bundle, or shares none | taken | 0.6 s |
| waits for a bundle that hangs | taken | 3.7 s |

It was not landed. A machine that loses its network loses a mount or a bucket too, so the plainest case stays open. And in an outage
each scrape and each poll of the console would wait for the bundle, or have the log's process copy the whole state and replay
all that it has missed. That process also runs the recovery.

**A likely fix.** A credential that only works on the node's own machine, for these three calls, with tokens refused after a failed
round. That is a new way in, and Prometheus would lose a cut-off node's metrics.

**Test.** `test_a_node_that_is_cut_off_takes_no_revoked_token`, in `tests/known_bugs/test_revoked_tokens.py`.
