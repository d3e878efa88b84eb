# A summary keeps the text of a reply that a give-up has lost

Found by reading, beside [the lost edits](../give_up_undoes_refresh.md), and shown in the simulation.

**How it shows.** A spread tenant's ticket gains a reply after the snapshot, and is summarised. Its shard, which is not the first, is
given up. The ticket is sent again with other text in that reply. To its shard that only adds a chunk, so the summary keeps the lost
text. An erasure of the ticket's people still takes the summary.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Rebuild every artifact whose parents' versions differ from what it read | That is every summary of a ticket that has gained a reply, at each give-up |
| Rebuild where a remote record's version has gone down | A write that is sent again first, or any post, hides that |
| Have `over` count the first write after a reload as an edit | It needs the term of each reload in the cluster's state. This is the one to try |

**Test.** `test_a_summary_follows_a_lost_reply_that_is_sent_again_as_edited`, which is expected to fail.
