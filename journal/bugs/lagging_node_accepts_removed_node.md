# A node that had missed a removal served the removed node

**Found by.** A tester (a model). It is B41, and has no script.

**How it showed.** A node that was down or cut off during a withdrawal gave the removed node its control log, by `Follow` and by `Beyond`.
One that ran on gave key shares too. A third case came from reading: a proposal that the removed node had forwarded waited in the
lagging node's queue, and was appended once that node had caught up. It could add an admin token.

**Cause.** Only the handshake checked the caller, by the node's own copy of the log.

| Option | Why not, or why |
| --- | --- |
| Serve peers only once this start is logged | Shares had this rule. It misses a node that is cut off, and a recovery needs the log of nodes that cannot log their start. |
| A freshness round before each reply | It needs a majority of the voters, which a recovery and a cold start lack. |
| Ask the voters' log processes, and failing that all nodes' | Chosen. It needs no etcd, and no larger majority than the caller needs anyway. |

**Fix.** `cluster/control/callers.py` asks whether the caller is withdrawn, and one yes refuses it. Two of three nodes must go on, so the
caller has to count towards the majority. It counts last: after the others have had 0.2 s, and after a look at the bundle unless the node
has had one in the last ten seconds. A forwarded proposal remembers its sender, which is checked in the step that takes the log's tip.

**Tests.** The tests of missed removals in `tests/simulation/control_log/test_removals.py`.

**Cost.** One more round trip before a peer gets entries or a share, at most once in two seconds. A first version asked anew for each
caller, and 60 nodes that started at once were not ready in time. A node that reaches
no majority no longer helps another to catch up.

**Shares, later.** A bundle that could not be read counted as one with no withdrawal. For a share it no longer does: the caller counts only if a
look that began in the last ten seconds has succeeded. `test_a_node_that_missed_a_removal_and_reaches_only_the_removed_node_gives_it_no_share`
shows it. The cost is that a bare majority opens no key while the bundle is away. A node that restarts then had to wait anyway, and
the voters that run on have the snapshots' key already, so they can still abandon that bundle.

**Two of three.** That look needed the only mirror too. But none of three nodes can be removed before a fourth has started, and a fourth now starts only once the
tail has its addition. So the home alone answers for them (`test_restarts_beside_mirrors.py`). Having every withdrawal wait for the home would cover all sizes, but
an outage of the bundle would then keep a stolen node's ports open.

**Left.** If the caller and the nodes that lag are a majority by the old log, and neither another node nor the bundle answers in time, the caller is
given the log. The node then sees just what it would see if the others were dead and the bundle away, and in that case its peers need its log to go on
answering searches. What it gives is the log from before the withdrawal, which the caller could read as a member.
