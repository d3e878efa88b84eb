# A node that returns inside its reserve uses it up to catch up

Found by a tester (a model), with `catch_up_inside_reserve`.

**How it showed.** A node was 5 MB inside its reserve and had missed 170 MB. It filled its disk, and left both of its shards. Writes went on.

**Cause.** `_awaits_relief` in `shard/intake.py` refuses only while the disk is above its reserve.

**Fix.** The node now [weighs each batch of a copy](../full-disks.md#catching-up), and may take 256 KB of its reserve, so that no erasure deletes a replica that lacks only a few bytes. The tester also saw a replica
that fitted wait up to 27 s behind five that did not, since each refused probe announces its whole size again.

**Test.** `test_a_replica_that_catches_up_does_not_fill_its_disk`.

**A sibling,** `missed_edits_exhaust_disk`. A node 10 MB above its reserve missed 154 MB of edits and did the same, since `_offer_to_catch_up`
goes by the shard's growth, and edits make none.
