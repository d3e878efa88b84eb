# A node that was paused while it asked the voters forked the log

It was what [fork_beats_bundle](fork_beats_bundle.md) left of a documented limit (N8), with no script.

**How it showed.** In the simulation: a node asks where the log ends, and is paused. The others acknowledge an erasure, and
an outside etcd is restored. The node thaws, reads the old answers and appends. The others give up their log for it.

**Cause.** Answers that were waiting at a thaw were read before their time limit fired.

**Fix.** Answers that are read later than the limit do not count (`control/tips.py`).

**A later pause.** One that began between the last answer and the append still forked the log. The first guess was that no
check could close that, since a restored etcd holds exactly what it held. A lease, a revision or a token in etcd is in the
backup too. But a restore starts etcd again, which ends its connections. So an append to an outside etcd now goes only on a
connection that was open before the voters were asked (`etcd/gateway.py`). Either the restore came before the question, and the
voters answer for it, or the connection is dead. The tests are `test_a_node_that_is_paused_just_before_its_append_does_not_fork_a_restored_etcd`, and on
a real etcd `test_an_append_that_was_decided_before_etcd_started_again_does_not_land`. The first append on a new connection
takes 50 ms longer.

**Behind a proxy.** One that speaks HTTP to both sides keeps the connection open through a restore. So an append is also not sent later than
2 s after the question (`test_an_append_that_was_decided_before_a_pause_is_not_sent_on_a_connection_that_stayed_open`). A pause after
that check, or a request that the proxy holds, is beyond any fix: etcd is then just as it was when the append was right.
The rescue of tombstones is still there.

**Test.** `test_a_node_that_was_paused_while_it_asked_the_voters_writes_nothing_on_top_of_the_loss`.

**Cost.** A log process that is held up for a second while it asks, asks again.
