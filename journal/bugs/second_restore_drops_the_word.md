# A repeated restore forgot that the first rested on the operator's word

**Found by** a tester (a model), with the script `second_restore_drops_the_word`.

**How it showed.** `--without bundle --trust-backup` began a bundle, and its nodes never started. A second restore took that bundle unasked, and its certificates had no caveat.

**Cause.** The doubt was only in the seed of the unstarted nodes.

**Fix.** The tail that such a restore begins or claims has `is_on_trust`, until the new nodes have written their `Restored` to it.

**Test.** `test_places_that_were_abandoned_while_away_and_old_folders_need_the_operators_word`.

**Cost.** The tail has one more field.
