# The loss of one of two mirrors kept a lost shard down

Found by a tester (a model), with the script `second_mirror_stops_give_up`.

**How it showed.** Seven nodes lost a shard's three replicas and one of two mirrors. The shard was never given up, though the bundle
and the other mirror had every write. An emptied mirror did the same, and made a restore ask for the word.

**Cause.** During a change of the mirrors, readers needed all of them. The change ended only once the lost shard had a checkpoint.

**Fix.** An absent second mirror causes no change. During one, readers need one mirror of each set that writers may have used.

**Test.** `test_a_shard_that_is_lost_along_with_one_of_two_mirrors_comes_back_whole`, and
`test_a_loss_while_an_emptied_mirror_joins_again_needs_the_word_only_if_there_is_no_other`, which also covers the moment before the new mark is logged.

**Cost.** A field of version 8. See [the decision](../mirror-quorums.md).
