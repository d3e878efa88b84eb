# A plain `reembed` leaves a roll-up with no text short of a parent

Found by a tester (a model), with the script `reembed_takes_back_no_rollup`. Open.

**How it shows.** A roll-up has a vector and no text, and was built while a parent was set aside. `reembed` takes the parent
back, and nothing queues the roll-up. `reembed --rebuild` does, and so does `jobs retry` in its stead.

**Tried.** Queuing a build for every child [left others with the old model's vector](../rollup_keeps_old_model_after_retry.md).
We took that out, and wrongly held that every child has text to embed. The likely fix queues only children with no text.

**Test:** `test_a_roll_up_with_no_text_follows_a_parent_that_reembed_takes_back`, expected to fail.
