# A forked child sent its parent's writes again, or hung

**Found by** a tester (a model), with `forked_client_replays_writes.py`.

**How it showed.** A process forked while its threads wrote one record. The child's next write of it carried the
parent's old patches, or never returned.

**Cause.** Only the transport noticed a fork. The child kept the queue of writes that share a try, with its lock and its
sender, and the probes that were under way. It also kept the parent's busy connections open, so that a request which the
parent gave up was not reset.

**Fix.** Each process makes its own queues and routing (`client/forks.py`), and a child drops its copies of the
connections as it begins. A sender's turn also ends in one place now, wherever a signal has interrupted it.

**Test.** `test_a_forked_child_neither_sends_nor_waits_for_its_parents_writes` and
`test_a_child_does_not_keep_its_parents_connection_open`.

**Cost.** A child learns its routes anew.
