# A restore from folders dropped the writes that a `give-up` had lost

**Found by** a model tester, by reading the merge and then in the simulation.

**How it showed.** A shard was given up and went on from a snapshot. The cluster was later restored from the lost nodes' folders together
with the current ones. All 15 acknowledged writes that only the old folders had were dropped, and the command said nothing of it. The old
folders alone gave them all.

**Cause.** The merge drops an item as never committed if whole copies of a later term lack it. That holds only while the shard has lost nothing.

**Fix.** Each shard's copies are merged apart for each last loss that their logs know of, and the snapshot apart from them all. Between those
groups a record's highest version wins, as between shards. Seqnos would not do: a `reembed` after the `give-up` gives the old version a later one.

**Test.** `test_later_folders_take_nothing_from_those_of_a_shard_that_was_given_up`.

**Cost.** The log notes only the last loss of the whole cluster. So a write whose caller got no answer, and which only a folder from before
any loss has, now counts as made unless another folder from before that loss speaks against it.
