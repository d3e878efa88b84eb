# A node that was cut off took a token that had been revoked since

Found by models that compared the manual's pages (row D18 of [the outcomes](../outcomes.md)).

**Cause.** `/v1/cluster`, `/v1/cluster/recover` and `/metrics` must answer with no majority. After a freshness round that failed,
they judged the token by the node's own log.

**Options.**

| Option | Result |
| --- | --- |
| Answer 503 unless the round succeeds | `cluster recover` is refused whenever it is needed. |
| Ask the bundle, and take the token if the bundle does not answer | Tried earlier and not landed, since a machine that loses its network loses the bundle too. It also copied the whole state for each request. |
| Take only a signature of the operator's key | Reasoned only. Prometheus, the console and anybody with only `client.toml` lose the status in every outage, and a cluster whose `signing.key` is lost could never be recovered. |
| Take only the oldest admin token, and acknowledge its revocation once every node has it | Reasoned only. One dead node would hold up the revocation that is most urgent. |
| Ask the bundle, and answer 503 if it does not answer | Taken. |

**Fix.** No revocation is acknowledged before the bundle has it. After a failed round, the log process therefore looks at the
bundle, reads the entries that it has not read before, and notes the tokens that they revoke (`cluster/bundling/revocations.py`).
The look begins after the request has arrived, and one look serves all requests that wait. A recovery needs the bundle anyway.

**Tests.** `tests/simulation/access/test_cut_off_tokens.py`.

**Cost.** A node that reaches neither a majority nor the bundle shows no status and no metrics. Its reply says so, its log names
its problems, and Prometheus reports it as down. Each scrape of a node with no majority costs one read of the bundle.

**An abandoned bundle** (B44) lacks later revocations, and a node that still saw it took its word. The look now first reads the two notes
in the snapshots' place that a restore reads, and takes no bundle that is behind them
(`test_a_cut_off_node_that_sees_an_abandoned_bundle_takes_no_revoked_token`). That costs two more reads a look, and a second if that place hangs.

**Left.** A node that does not see the snapshots' place in force still takes the abandoned bundle's word. To refuse whenever that place is away
would make `cluster recover` need it, and would not help if both places were abandoned: the node then sees just what it would see if the
others were dead. Only the operator's signature would do, at the price in the table. A cluster that has
no bundle yet judges the token by the node's own log.

**A recovery now needs more.** It is the one call of the three that changes anything. If the round has failed and no note can be read beside the
snapshots, it needs a proof from `recovery.key` (`test_a_revoked_token_begins_no_recovery_on_an_abandoned_bundle`). A cluster with no snapshots has no note,
so it always needs the key then. The refusal comes before the slow look at the control store: after it, two tries took over 20 s. Status and metrics stay as they were.

**Found later,** by a model tester: the node took the word of any bundle that it could read. A founder that starts before the shared
storage is mounted leaves an empty one under the mount point, and that one knows of no revocation. The bundle must now have the cluster's origin.
