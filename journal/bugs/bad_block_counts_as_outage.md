# One bad block counted as an outage for ever

Found by a tester (a model), with the scripts `unreadable_block_stops_restore`, `unreadable_recovery_manifest_stops_erasures`,
`unreadable_key_file_stops_erasures` and `unreadable_database_keeps_node_down`.

**How it showed.** One bit rotted on btrfs, which then gives EIO for that block. In a snapshot it kept a restored cluster from serving
any tenant. In the bundle it stopped erasures, once with a healthy status. In `log.db` it kept the node from ever starting.

**Cause.** Only a failed checksum counted as damage, and only damage is mended or passed over. A failing purge was reported only after five minutes.

**Fix.** A block that keeps failing while its storage answers reads as filler, which the checksums then find. That holds for all files of a
folder, and for a node's databases, key shares, notes and `owner.json`. Status names the cause once a shard's purges have failed for 30 s.

**Test.** `tests/bundle/test_bad_blocks.py`, `test_only_a_page_that_keeps_failing_on_a_disk_that_answers_condemns_the_databases`,
`test_status_names_the_object_that_keeps_an_erasure_from_completing`.

**Cost.** Each process waits 15 s at a bad block of a folder. See [the decision](../absent-damaged-away.md).
