# A removed node kept the connections to etcd that it had open

**Found by.** A tester (a model). It is K46, and has no script.

**How it showed.** A connection that was made with a member's certificate was still answered after that member's withdrawal. A node
that runs this program stops by itself, so it takes a program of somebody else's that was running while the node was a member.

**Cause.** etcd reads its list of barred certificates only when a connection is made.

| Option | Why not, or why |
| --- | --- |
| Shut etcd's sockets from outside, with `pidfd_getfd` | It needs no restart. But it takes the right to trace, which containers often lack, so the restart would be needed too. |
| A proxy of ours before etcd | It puts Python into every vote. |
| Each voter starts its etcd again | Chosen. etcd hands over its lead as it stops, so no election is waited for. |

**Fix.** `Withdraw` names the voters. Each in turn has its warden start etcd again, and logs `Barred`. A voter waits ten seconds for each
one before it that has not. The node stays listed until every voter that is up has done so. A warden compares the roll with the one
that its etcd began with, so a voter that was down, or began with no roll, starts again too once it has caught up. It does not
if the disk has no room for etcd to start.

**Cost.** A removal takes about two seconds more for each voter. With a bare majority up, appends wait for each restart. After a
restore, each voter starts its etcd once more.

**Two cases beside it.** A node that was down during a removal [accepted the removed node](lagging_node_accepts_removed_node.md). An earlier release's
certificate that was not in DIR at `rotate-keys` has a serial that nobody knows, so only a new authority would bar it.

**Tests.** `test_a_removal_ends_only_once_the_nodes_open_connections_to_etcd_are_closed` holds both ports of all three voters open.
`test_the_voters_start_etcd_again_in_turn_and_a_dead_one_holds_up_no_removal` has the order.
