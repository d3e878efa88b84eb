# A plain `reembed` left a roll-up with no text short of a parent

**Found by** a tester (a model), with the script `reembed_takes_back_no_rollup`.

**How it showed.** A roll-up had a vector and no text, and was built while a parent was set aside. `reembed` took the parent
back, and nothing queued the roll-up.

**Cause.** Queuing a build for every child had [left others with the old model's vector](rollup_keeps_old_model_after_retry.md).
We took that out, and wrongly held that every child has text to embed.

**Fix.** `reembed` queues the builds of those with no text. An artifact's children are queued in the same step. A record
gets the mark of a retry, negated, and it is reported at once.

Our first try reported such a record as changed, too. That would have rebuilt a child with text if the record's `meta` had
changed since, and so brought the earlier bug back.

**Test.** `test_a_roll_up_with_no_text_follows_a_parent_that_reembed_takes_back`, in four cases.

**Cost.** Those builds, and what is built from them.
