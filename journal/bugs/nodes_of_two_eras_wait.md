# Nodes of two eras began no recovery

**Found by** a tester (a model), in one run: eight connected nodes of two eras served nothing, and none began a recovery.

**How it showed.** In the simulation, the founder of an era died when two nodes of seven had entered it. Those two and the other
four then waited for good. It was not repeated on real nodes.

**Cause.** Only supervisors talk across eras, so neither group counted the other towards a majority. Only a voter that had started in
the new era invited the rest. A supervisor also passes its era on, but only to the voters that it knows, as long as one of them answers.

**Wrong guess.** That `_is_stuck` had to count the nodes of the earlier era. They could still not have been asked to secede.

**Fix.** Every node invites those that have not started in its era, even before it has that era's log (`cluster/recovery.py`).
Once they have entered it they count as stuck, and the next recovery begins as usual.

**Test.** `test_nodes_of_two_eras_go_on_though_neither_has_a_majority`.

**Cost.** After a recovery, each node calls each one that is still missing once in five seconds, until that returns or is removed.
