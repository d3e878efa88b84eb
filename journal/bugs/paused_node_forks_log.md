# A node that was paused while it asked the voters forked the log

It was what [fork_beats_bundle](fork_beats_bundle.md) left of a documented limit (N8), with no script.

**How it showed.** In the simulation: a node asks where the log ends, and is paused. The others acknowledge an erasure, and
an outside etcd is restored. The node thaws, reads the old answers and appends. The others give up their log for it.

**Cause.** Answers that were waiting at a thaw were read before their time limit fired.

**Fix.** Answers that are read later than the limit do not count (`control/tips.py`).

**What is left.** A pause that begins between the last answer and the append, and lasts through other nodes' entries and a
restore of etcd. No check before an append closes that, since a restored etcd is exactly what it was. The majority's log
would have to overwrite the store's, and every node that took the other entry would have to give it up. That was not
built. Tombstones and revocations are rescued, and those erasures complete anew
(`test_a_node_that_is_paused_just_before_its_append_does_not_fork_a_restored_etcd` in `tests/known_bugs`).

**Test.** `test_a_node_that_was_paused_while_it_asked_the_voters_writes_nothing_on_top_of_the_loss`.

**Cost.** A log process that is held up for a second while it asks, asks again.
