# A leader that was paused put plain files into a cleared bucket

**Found by** a tester (a model), with the script `paused_leader_fills_cancelled_target`.

**How it showed.** With `encrypt=false`, the leader was paused while it copied, and the move was cancelled. It thawed after
the target had been cleared, and its files arrived. Erasures then said `verified`.

**Cause.** A bucket takes a new file from anybody, and nothing waited for an earlier leader's copying.

**Fix.** Before a move of plain files to or from a bucket begins, and again before a place is cleared, each node that is not revoked confirms that none of its files is on its
way. The script waits for the move to end before it thaws the node, so it cannot judge any more. With that wait cut short, it
passes.

**Test.** `test_a_leader_that_thaws_leaves_no_plain_file_in_a_cancelled_target`.

**Cost.** Such a move does not end while a node is away. Erasures wait with it if the node goes during the move.
