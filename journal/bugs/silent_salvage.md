# A shard whose every replica was damaged went on as if it were whole

Found by damaging each kind of file of a lone node in turn.

**How it showed.** A segment was damaged. The node came back healthy, with no warning, and its records got 404.

**Cause.** With no whole replica, the primary merges what is left. It said so only in its log.

**Fix.** It has the warning `salvaged` until that process restarts. Nothing can bring the records back but a snapshot or their
sender. Taking the shard for lost would stop all its tenants for one damaged record, so
[only a missing or empty file does that](emptied_shard_is_healthy.md).

**Test.** `test_a_lone_node_says_that_it_has_lost_records`.

**Cost.** The warning also shows where the merge lost nothing, since no node can tell.
