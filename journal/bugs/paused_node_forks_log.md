# A node that was paused while it asked the voters forked the log

It was what [fork_beats_bundle](fork_beats_bundle.md) left of a documented limit (N8), with no script.

**How it showed.** In the simulation: a node asks where the log ends, and is paused. The others acknowledge an erasure, and
an outside etcd is restored. The node thaws, reads the old answers and appends. The others give up their log for it.

**Cause.** Answers that were waiting at a thaw were read before their time limit fired.

**Fix.** Answers that are read later than the limit do not count (`control/tips.py`).

**A later pause.** One that began between the last answer and the append still forked the log. For a while an append went only on a
connection that was open before the voters were asked, and within 2 s of the question, which failed behind an HTTP proxy. Both rules
have given way to [votes on each entry](../outside-etcd.md). The test is
`test_a_node_that_is_paused_just_before_its_append_does_not_fork_a_restored_etcd`.

**Test.** `test_a_node_that_was_paused_while_it_asked_the_voters_writes_nothing_on_top_of_the_loss`.

**Cost.** A log process that is held up for a second while it asks, asks again.
