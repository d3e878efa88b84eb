# A removed node keeps the connections to etcd that it had open

**Found by.** A tester (a model). It is K46, and has no script.

**How it shows.** A connection that was made with a member's certificate is still answered after that member's withdrawal. A node
that runs this program stops by itself, so it takes a program of somebody else's that was running while the node was a member.

**Cause.** etcd reads its list of barred certificates only when a connection is made.

**A likely fix.** Each warden restarts its etcd, in turn, when the stored roll has a new withdrawal. It was not made: every removal
would then cost an election, and with a bare majority a stop, after the command has reported its end. And the same program could
have appended an admin token while it was a member.

**Two cases beside it.** A node that was down during a removal accepts the removed node until it has caught up. No fix is possible:
all that it holds is the same whether or not the removal took place, and it must take calls to catch up. An earlier release's
certificate that was not in DIR at `rotate-keys` has a serial that nobody knows, so only a new authority would bar it.

**Test.** `test_a_removed_nodes_open_connection_to_etcd_is_closed` in `tests/known_bugs/test_former_nodes.py`.
