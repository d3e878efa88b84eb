# A move waited for a dead node, and held up every erasure

**Found by** a tester (a model), with the script `move_beside_dead_node_holds_all_erasures`. It came with [a
fix](move_during_snapshot_leaves_text.md). Another found the same with `move_waits_for_node_without_data`, which now holds too.

**How it showed.** With `encrypt=false` and one of five nodes dead, a move between folders stayed at `clearing`. No erasure
completed, and nothing named the node.

**Cause.** We reasoned that plain erasures wait for a dead node anyway. Only those of its own shards do.

**Fix.** Between folders a claim shuts writers out, and nothing is waited for. With a bucket, the move is refused beforehand,
with the node's name, while erasures go on.

**Test.** `test_a_dead_node_holds_up_no_move_between_folders_and_is_named_before_one_to_a_bucket`.

**Cost.** Plain files move to or from a bucket only while every node is up.
